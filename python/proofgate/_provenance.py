"""Refuses weights that were trained from another model than the round's.

Their difference from the round's model would undo the rounds in between.
"""

import logging
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from proofgate._sources import Source, identify_memory
from proofgate._storage import is_sharded
from proofgate.errors import InvalidTensorError

_loaded_hashes: dict[int, str] = {}
"""The model whose values each live array, tensor, storage or variable has last got, by its id."""
_read_hashes: set[str] = set()
"""The models whose values this process has loaded, read or saved."""
_last_read_hashes: dict[str, str] = {}
"""The last of those for each bank, by its key."""
_warned_banks: set[str | None] = set()

_logger = logging.getLogger("proofgate")


def record_read(bank_key: str | None, model_hash: str) -> None:
    _read_hashes.add(model_hash)
    if bank_key is not None:
        _last_read_hashes[bank_key] = model_hash


def check_model_was_read(
    bank_key: str | None, model_hash: str, is_initial: bool, is_module: bool
) -> None:
    """Fail if the bank has read other models only, or submits a later module without any read.

    This covers the copies of weights, which nothing links to a load.
    """
    if model_hash in _read_hashes:
        return
    if bank_key in _last_read_hashes:
        check_base_hash(_last_read_hashes[bank_key], model_hash)
    if is_initial:
        return
    if is_module:
        raise InvalidTensorError(
            f"this round trains model {model_hash:.16}, which this process has never loaded, so the"
            " weights would undo other rounds; call its load_into, and train again"
        )
    # Another process or machine may have read the model.
    if bank_key not in _warned_banks:
        _warned_banks.add(bank_key)
        _logger.warning(
            "this process has read no model, so it cannot check that the arrays were trained from"
            " the round's model %.16s; arrays from an earlier one would undo the rounds since",
            model_hash,
        )


def record_loaded_tensors(source: Source, names: Iterable[str], model_hash: str) -> None:
    for owner in (owner for name in names for owner in _list_owners(source, name)):
        record_owner(owner, model_hash)


def record_owner(owner: Any, model_hash: str) -> None:
    if id(owner) not in _loaded_hashes:
        weakref.finalize(owner, _loaded_hashes.pop, id(owner), None)
    _loaded_hashes[id(owner)] = model_hash


def check_loaded_tensors(source: Source, names: Iterable[str], model_hash: str) -> None:
    """Fail if one of the tensors has last got its values from another model."""
    for name in names:
        hashes = (_loaded_hashes.get(id(owner)) for owner in _list_owners(source, name))
        check_base_hash(next(filter(None, hashes), model_hash), model_hash)


def check_base_hash(base_hash: str, model_hash: str) -> None:
    if base_hash != model_hash:
        raise InvalidTensorError(
            f"the weights come from model {base_hash:.16}, but this round trains model"
            f" {model_hash:.16}, so their difference would undo other rounds; call load_into of"
            " this round's model, or read its arrays, and train again"
        )


def _list_owners(source: Source, name: str) -> list[Any]:
    """A `state_dict()` has its module's storage, and a parameter outlives a change of device."""
    if name in source.variables:
        return [source.variables[name]]
    tensor = source.tensors[name]
    if isinstance(tensor, np.ndarray):
        if not identify_memory(tensor):
            return [tensor]
        tensor = tensor.base  # The result of `Tensor.numpy`.
    if not (hasattr(tensor, "untyped_storage") and identify_memory(tensor)):
        return []
    return [(tensor.to_local() if is_sharded(tensor) else tensor).untyped_storage(), tensor]
