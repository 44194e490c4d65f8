"""Decides which counters and running statistics stay with a bank from one round to the next."""

import hashlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate import _native


@dataclass(frozen=True)
class Origin:
    """The bank that has obtained a model, and the round that trains it, if there is one."""

    bank: _native.Bank
    ended_round: int
    """The round after which this is the model; 0 for the initial one."""
    training_round: _native.Round | None = None
    is_joined_round_end: bool = False
    """Whether the bank has joined `ended_round`, which has therefore replaced no model."""


@dataclass(frozen=True)
class _ModelVersion:
    """A model's position in the rounds of a cluster. It holds no tensors."""

    model_hash: str
    bank_key: str | None = None
    ended_round: int = 0
    is_for_training: bool = False

    @staticmethod
    def from_model(model: _native.Model, origin: Origin | None) -> "_ModelVersion":
        if origin is None:
            return _ModelVersion(model.compute_hash())
        is_for_training = origin.training_round is not None
        key = origin.bank.get_key()
        return _ModelVersion(model.compute_hash(), key, origin.ended_round, is_for_training)

    def is_replaced_by(self, model: _native.Model, origin: Origin | None) -> bool:
        """Return False if only training lies between this version and `model`, in either order."""
        other = _ModelVersion.from_model(model, origin)
        if other.model_hash == self.model_hash:
            return False
        if origin is None or other.bank_key != self.bank_key:
            return True
        earlier, later = sorted((self, other), key=lambda version: version.ended_round)
        # A replacement takes a round of its own, so consecutive rounds of training need no call.
        first_round = earlier.ended_round + (2 if earlier.is_for_training else 1)
        last_round = later.ended_round - (later is other and origin.is_joined_round_end)
        return origin.bank.has_replacement(first_round, last_round)


@dataclass
class LoadHistory:
    """What one module or Flower client has received."""

    digests: dict[str, bytes] = field(default_factory=dict)
    """The digest of the published values of each local tensor and statistic, by its name."""
    last_version: _ModelVersion | None = None

    def select_kept_names(
        self, model: _native.Model, origin: Origin | None, keep_statistics: bool
    ) -> set[str]:
        """Return the tensors of `model` whose own values the receiver keeps.

        Own values describe the model that the receiver has had, and not one that has replaced it.
        """
        if keep_statistics and self._is_replaced(model, origin):
            return set()
        return _list_kept_names(self.digests, model, keep_statistics)

    def record_load(
        self, model: _native.Model, origin: Origin | None, names: Iterable[str]
    ) -> None:
        """Record that the receiver now has the tensors `names` of `model`, or keeps them."""
        self.digests = _digest_own_tensors(model, names)
        self.last_version = _ModelVersion.from_model(model, origin)

    def _is_replaced(self, model: _native.Model, origin: Origin | None) -> bool:
        return bool(self.last_version and self.last_version.is_replaced_by(model, origin))


@dataclass
class TreeHistory:
    """The loads into all nested dicts of one structure. JAX replaces such a dict in every step.

    A dict is known only by the digest of its statistics. One whose digest is new has been trained,
    but under the current model only if an earlier round has already loaded that model's lineage.
    """

    digests: dict[str, bytes] = field(default_factory=dict)
    first_version: _ModelVersion | None = None
    """The first load since the start of the process, or since the model was replaced."""
    checked_version: _ModelVersion | None = None
    """The latest model that is known to have the lineage of `first_version`."""
    initial_digest: bytes | None = None
    """The digest of the statistics that the first load has replaced."""
    current_statistics: set[bytes] = field(default_factory=set)
    """The digests of the statistics that loads since `first_version` have kept or assigned."""
    stale_statistics: set[bytes] = field(default_factory=set)
    """The same for the models that have been replaced."""
    untrained_values: set[tuple[str, bytes]] = field(default_factory=set)
    """The name and the digest of each excluded statistic, before and after a load assigned it."""
    replacement_hash: str | None = None
    """The latest model that has brought other values for an excluded statistic."""

    def select_kept_names(
        self, model: _native.Model, origin: Origin | None, keep_statistics: bool, statistics: bytes
    ) -> set[str]:
        """Do the same as `LoadHistory`, for the dict whose digest is `statistics`."""
        version = _ModelVersion.from_model(model, origin)
        self.initial_digest = self.initial_digest or statistics
        if self.first_version is None or self.checked_version is None:
            self.first_version = self.checked_version = version
        elif keep_statistics:
            if self.checked_version.is_replaced_by(model, origin):
                self.stale_statistics |= self.current_statistics
                self.first_version, self.current_statistics = version, set()
            self.checked_version = version
        # The dict that is trained may not be among those that have received a fetched model.
        if version.is_for_training and not self.first_version.is_for_training:
            self.first_version = version
        if statistics == self.initial_digest:
            return set()
        is_first_round = origin is not None and origin.ended_round <= self.first_version.ended_round
        if keep_statistics and (is_first_round or statistics in self.stale_statistics):
            return set()
        return _list_kept_names(self.digests, model, keep_statistics)

    def list_untrained_names(
        self, model: _native.Model, excluded_statistics: Mapping[str, NDArray[Any]]
    ) -> set[str]:
        """Return those of a dict's `excluded_statistics` that are no result of its own training.

        Such a dict is new, or has the values of an earlier model, or was trained under one.
        """
        for name in excluded_statistics.keys() & self.digests.keys():
            if self.digests[name] != _digest_tensor(model, name):
                self.replacement_hash = model.compute_hash()
        return {
            name
            for name, array in excluded_statistics.items()
            if self.replacement_hash == model.compute_hash()
            or np.isin(array, (0, 1)).all()
            or (name, _digest_array(array)) in self.untrained_values
        }

    def record_untrained_values(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        self.untrained_values |= {(name, _digest_array(array)) for name, array in arrays.items()}

    def record_load(
        self, model: _native.Model, names: Iterable[str], statistics: bytes | None
    ) -> None:
        """Record a load of `names`, after which a dict that keeps its own has `statistics`."""
        self.digests |= _digest_own_tensors(model, names)
        if statistics is not None:
            self.current_statistics.add(statistics)


def _list_kept_names(
    digests: dict[str, bytes], model: _native.Model, keep_statistics: bool
) -> set[str]:
    roles = {name: model.get_role(name) for name in model.list_names() if name in digests}
    return {
        name
        for name, role in roles.items()
        if (role == "statistic" and keep_statistics)
        or (role == "local" and digests[name] == _digest_tensor(model, name))
    }


def _digest_own_tensors(model: _native.Model, names: Iterable[str]) -> dict[str, bytes]:
    own_names = (name for name in names if model.get_role(name) in ("local", "statistic"))
    return {name: _digest_tensor(model, name) for name in own_names}


def _digest_array(array: NDArray[Any]) -> bytes:
    return hashlib.sha256(array.tobytes()).digest()


def _digest_tensor(model: _native.Model, name: str) -> bytes:
    _, dtype_name, shape, data = model.copy_tensor(name)
    return hashlib.sha256(f"{dtype_name}{shape}".encode() + data).digest()
