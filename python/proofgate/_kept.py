"""Decides which counters and running statistics stay with a bank from one round to the next."""

import hashlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from proofgate import _native


@dataclass(frozen=True)
class Origin:
    """The bank that has obtained a model, and the round that trains it, if there is one."""

    bank_key: str
    training_round: _native.Round | None = None


@dataclass
class LoadHistory:
    """What one module, nested dict or Flower client has received."""

    digests: dict[str, bytes] = field(default_factory=dict)
    """The digest of the published values of each local tensor and statistic, by its name."""
    last_round: tuple[str, int, str] | None = None
    """The bank, the number and the model hash of the latest round."""

    def select_kept_names(
        self, model: _native.Model, origin: Origin | None, keep_statistics: bool
    ) -> set[str]:
        """Return the tensors of `model` whose own values the receiver keeps.

        Own values describe the model that the receiver has had, and not one that has replaced it.
        """
        if keep_statistics and self._is_replaced(model, origin):
            return set()
        roles = {name: model.get_role(name) for name in model.list_names() if name in self.digests}
        return {
            name
            for name, role in roles.items()
            if (role == "statistic" and keep_statistics)
            or (role == "local" and self.digests[name] == _digest_tensor(model, name))
        }

    def record_load(
        self, model: _native.Model, origin: Origin | None, names: Iterable[str]
    ) -> None:
        """Record that the receiver now has the tensors `names` of `model`, or keeps them."""
        self.digests = {
            name: _digest_tensor(model, name)
            for name in names
            if model.get_role(name) in ("local", "statistic")
        }
        if origin and origin.training_round:
            self.last_round = (
                origin.bank_key,
                origin.training_round.get_number(),
                model.compute_hash(),
            )

    def _is_replaced(self, model: _native.Model, origin: Origin | None) -> bool:
        if not (origin and origin.training_round and self.last_round):
            return False
        bank_key, number, model_hash = self.last_round
        if model.compute_hash() == model_hash:
            return False
        return bank_key != origin.bank_key or origin.training_round.follows_replacement(number)


@dataclass
class TreeHistory:
    """The loads into the nested dicts of one structure. JAX replaces such a dict in every step."""

    history: LoadHistory = field(default_factory=LoadHistory)
    initial_digest: bytes | None = None
    """The digest of the statistics that the first load has replaced."""

    def get_history(self, read_statistics: Callable[[], bytes]) -> LoadHistory:
        """Return the history of a dict, which is new while its statistics are the initial ones."""
        digest = hashlib.sha256(read_statistics()).digest()
        self.initial_digest = self.initial_digest or digest
        if digest == self.initial_digest:
            self.history = LoadHistory()
        return self.history


def _digest_tensor(model: _native.Model, name: str) -> bytes:
    _, dtype_name, shape, data = model.copy_tensor(name)
    return hashlib.sha256(f"{dtype_name}{shape}".encode() + data).digest()
