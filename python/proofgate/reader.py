"""The models that the admins have promoted. Every call blocks, and can be interrupted by Ctrl-C."""

from collections.abc import Iterator
from datetime import UTC, datetime
from os import PathLike
from typing import Self

from proofgate import _native
from proofgate.model import Model


class PromotedModel:
    """A model with the coordinators' signatures on its promotion."""

    model: Model
    tag: str
    number: int
    """The position of the promotion among those of its tag, from 1."""
    round_number: int
    """The round that certified the model. After a restore, it may be one of the earlier cluster."""
    promoted_at: datetime
    approvers: list[str]

    def __init__(self, native: _native.PromotedModel, directory: str | None = None) -> None:
        self._native, self.model = native, Model(native.get_model(), None, directory)
        self.tag, self.number, self.round_number, seconds, self.approvers = native.get_record()
        self.promoted_at = datetime.fromtimestamp(seconds, UTC)

    def __repr__(self) -> str:
        return f"PromotedModel(tag={self.tag!r}, number={self.number}, model={self.model!r})"

    def save(self, path: str | PathLike[str]) -> None:
        """Write the model to `path`, and the signatures to `path` + ".promotion.json"."""
        self._native.write_files(path)

    @classmethod
    def load(
        cls,
        path: str | PathLike[str],
        tag: str,
        consortium_path: str | PathLike[str] = "consortium.toml",
        *,
        task: str = "default",
    ) -> Self:
        """Read the files of `save` or `proofgate model get --tag`, with no key and no connection.

        Raises `ConfigurationError` unless the model was promoted to `tag` in that `task`.
        """
        return cls(_native.PromotedModel(path, task, tag, consortium_path))


class Reader:
    """Downloads the promoted models of `task`, with the key of a reader, an operator or a bank."""

    def __init__(self, config_path: str | PathLike[str], *, task: str = "default") -> None:
        self._native = _native.Reader(config_path, task)

    def fetch_model(self, tag: str) -> PromotedModel:
        """Download the model that was last promoted to `tag`, or raise `ProofgateError`."""
        return PromotedModel(self._native.fetch_model(tag), self._native.get_directory())

    def await_model(self, tag: str, after: int = 0) -> PromotedModel:
        """Wait for a promotion to `tag` whose `number` exceeds `after`, through any outage."""
        return PromotedModel(self._native.await_model(tag, after), self._native.get_directory())

    def iterate_models(self, tag: str, after: int = 0) -> Iterator[PromotedModel]:
        """Yield the model of `await_model`, and then the latest one after each promotion."""
        while True:
            promoted = self.await_model(tag, after)
            after = promoted.number
            yield promoted
