"""Records from which model each tensor has its values, and refuses any but the round's.

Their difference from the round's model would undo the rounds in between, or be another task's.
"""

import logging
import weakref
import zlib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from proofgate._matching import Matcher
from proofgate._sources import Source, identify_memory
from proofgate._storage import is_sharded
from proofgate.errors import InvalidTensorError

_Value = TypeVar("_Value")


class TensorMap(Generic[_Value]):
    """A value for each live array, tensor or variable, which also applies to its `state_dict()`."""

    def __init__(self) -> None:
        self._values: dict[int, dict[int, _Value | None]] = {}

    def get_value(self, source: Source, name: str) -> _Value | None:
        for owner, key in _list_owners(source, name):
            if key in (values := self._values.get(id(owner), {})):
                return values[key]
        return None

    def set_value(self, source: Source, name: str, value: _Value | None) -> None:
        for owner, key in _list_owners(source, name):
            if id(owner) not in self._values:
                weakref.finalize(owner, self._values.pop, id(owner), None)
            self._values.setdefault(id(owner), {})[key] = value


@dataclass(frozen=True)
class _Assignment:
    """The model whose values a tensor has last got."""

    model_hash: str
    bank_key: str | None
    checksum: int | None
    """That of the values, unless they are trained. Several models can have the same ones."""


_assignments: TensorMap[_Assignment] = TensorMap()
_read_hashes: set[str] = set()
"""The models whose values this process has loaded, read or saved."""
_exported_hashes: set[str] = set()
"""Those of which it has exact values: as arrays, as a file, or from a load without rounding."""
_last_read_hashes: dict[str, str] = {}
"""The last model that was read for each bank, by its key."""
_warned_banks: set[str | None] = set()

_logger = logging.getLogger("proofgate")


def get_task_key(bank_key: str | None) -> str | None:
    """Return the part of `bank_key` that follows the bank's id."""
    return bank_key and bank_key.split("-", 1)[-1]


def is_other_task(first_key: str | None, second_key: str | None) -> bool:
    """A model without a bank's key, as from a `Reader`, can be that of any task."""
    return bool(first_key and second_key) and get_task_key(first_key) != get_task_key(second_key)


def record_read(bank_key: str | None, model_hash: str, is_exact: bool) -> None:
    _read_hashes.add(model_hash)
    if is_exact:
        _exported_hashes.add(model_hash)
    if bank_key is not None:
        _last_read_hashes[bank_key] = model_hash


def has_exported_values(model_hash: str) -> bool:
    return model_hash in _exported_hashes


def has_read_model(model_hash: str) -> bool:
    return model_hash in _read_hashes


def check_model_was_read(
    bank_key: str | None, model_hash: str, is_module: bool, is_read_elsewhere: Callable[[], bool]
) -> None:
    """Fail if this process has read other models only, or if no process has read one for a module.

    This covers the copies of weights, which nothing links to a load.
    """
    if has_read_model(model_hash):
        return
    if bank_key in _last_read_hashes:
        check_base_hash(_last_read_hashes[bank_key], model_hash)
    if is_module and not is_read_elsewhere():
        raise InvalidTensorError(
            f"this round trains model {model_hash:.16}, which no process with this state_directory"
            " has loaded, so the weights may come from another model; call its load_into, and train"
            " again. If another machine has loaded it, pass dict(module.state_dict())"
        )
    if bank_key not in _warned_banks:
        _warned_banks.add(bank_key)
        _logger.warning(
            "this process has read no model, so it cannot check that the arrays were trained from"
            " the round's model %.16s; arrays from an earlier one, or from a module without"
            " load_into, would undo the rounds since",
            model_hash,
        )


def record_assignments(
    matcher: Matcher,
    bank_key: str | None,
    source: Source,
    loaded: Mapping[str, str],
    arrays: Mapping[str, NDArray[Any]],
) -> None:
    """Record that the tensors of `loaded` have got `arrays`, or else have kept their own values."""
    model_hash = matcher.native.compute_hash()
    for local_name, name in loaded.items():
        assignment, role = None, matcher.get_role(name)
        if role == "trained":
            assignment = _Assignment(model_hash, bank_key, None)
        elif role != "local" and local_name in arrays:
            assignment = _Assignment(model_hash, bank_key, _compute_checksum(arrays[local_name]))
        _assignments.set_value(source, local_name, assignment)


def check_assignments(
    matcher: Matcher, bank_key: str | None, source: Source, matches: Iterable[tuple[str, str]]
) -> None:
    """Fail if a tensor has last got its values from another model, or for another task."""
    model_hash = matcher.native.compute_hash()
    for local_name, name in sorted(matches, key=lambda it: matcher.get_role(it[1]) != "trained"):
        role = matcher.get_role(name)
        if (last := _assignments.get_value(source, local_name)) is None or role == "local":
            continue
        if role == "trained":
            check_base_hash(last.model_hash, model_hash)
            if is_other_task(last.bank_key, bank_key):
                raise InvalidTensorError(
                    f'tensor "{local_name}" was last loaded for another task with the same model,'
                    " so its training may be that task's; submit it before you load the other task,"
                    " or pass it as skip to that load_into"
                )
        elif last.model_hash != model_hash and (
            last.checksum != _compute_checksum(matcher.copy_array(name))
        ):
            raise InvalidTensorError(
                f'load_into has given tensor "{local_name}" the values of model'
                f" {last.model_hash:.16}, but this round trains model {model_hash:.16}, which has"
                " others; submit before you load another model into that tensor, or use a copy"
            )


def check_base_hash(base_hash: str, model_hash: str) -> None:
    if base_hash != model_hash:
        raise InvalidTensorError(
            f"the weights come from model {base_hash:.16}, but this round trains model"
            f" {model_hash:.16}, so their difference would undo other rounds; call load_into of"
            " this round's model, or read its arrays, and train again"
        )


def _compute_checksum(array: NDArray[Any]) -> int:
    return zlib.crc32(np.ascontiguousarray(array).data)


def _list_owners(source: Source, name: str) -> list[tuple[Any, int]]:
    """A `state_dict()` has its module's storage, and a parameter outlives a change of device.

    The second element tells the tensors of one storage apart.
    """
    if name in source.variables:
        return [(source.variables[name], 0)]
    tensor = source.tensors[name]
    if isinstance(tensor, np.ndarray):
        if not identify_memory(tensor):
            return [(tensor, 0)]
        tensor = tensor.base  # The result of `Tensor.numpy`.
    if not (hasattr(tensor, "untyped_storage") and identify_memory(tensor)):
        return []
    shard = tensor.to_local() if is_sharded(tensor) else tensor
    return [(shard.untyped_storage(), shard.storage_offset()), (tensor, 0)]
