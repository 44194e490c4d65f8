"""Keeps a tensor that one model declares local from becoming a shared one of another."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._matching import Matcher
from proofgate._memory import find_overlap
from proofgate._names import format_names, matches_pattern
from proofgate._provenance import TensorMap, is_other_task
from proofgate._sources import Source
from proofgate.errors import InvalidTensorError

_SAMPLE_SIZE = 64
_MAX_MODEL_COUNT = 8


@dataclass(frozen=True)
class _LocalRole:
    bank_key: str | None


_local_roles: TensorMap[_LocalRole] = TensorMap()
_samples: dict[str, tuple[set[bytes], set[bytes]]] = {}
"""Those of the local and of the trained tensors, for the last models that this process has read."""
_written_hashes: set[str] = set()


def record_local_roles(
    bank_key: str | None, source: Source, local_names: Iterable[str], shared_names: Iterable[str]
) -> None:
    for name in shared_names:
        if _local_roles.get_value(source, name):
            _local_roles.set_value(source, name, None)
    for name in local_names:
        _local_roles.set_value(source, name, _LocalRole(bank_key))


def check_not_local_elsewhere(bank_key: str | None, source: Source, names: Iterable[str]) -> None:
    """Fail if the model of another task has declared one of the shared tensors `names` local."""
    roles = ((name, _local_roles.get_value(source, name)) for name in names)
    if local_names := [it for it, role in roles if role and is_other_task(role.bank_key, bank_key)]:
        raise InvalidTensorError(
            f"the model of another task declares {format_names(local_names)} local, and this one"
            " shares it with the other banks; pass it as skip, or give each task its own tensor"
        )


def record_samples(matcher: Matcher) -> None:
    """Record what shows that copies of tensors come from this model, if it has local ones.

    The weights from which this process has written a model are no copies of that model.
    """
    model_hash = matcher.native.compute_hash()
    if matcher.private_names and model_hash not in _samples and model_hash not in _written_hashes:
        trained_names = (name for name in matcher.names if matcher.get_role(name) == "trained")
        _samples[model_hash] = (
            {_sample_array(matcher.copy_array(name)) for name in matcher.private_names},
            {_sample_array(matcher.copy_array(name)) for name in trained_names},
        )
        for outdated_hash in list(_samples)[:-_MAX_MODEL_COUNT]:
            _samples.pop(outdated_hash, None)


def check_written_roles(matcher: Matcher, source: Source, patterns: Sequence[str]) -> None:
    """Fail if the new model of `matcher` would publish a tensor of `source` that is private.

    `patterns` match the names whose role the operator has declared.
    """
    public_names = [name for name in matcher.names if name not in matcher.private_names]
    changing_names = [it for it in public_names if matcher.get_role(it) in ("trained", "statistic")]
    frozen_names = [it for it in public_names if matcher.get_role(it) == "frozen"]
    pair = find_overlap(source, sorted(matcher.private_names), public_names)
    if pair := pair or find_overlap(source, frozen_names, changing_names):
        raise InvalidTensorError(
            f'tensor "{pair[1]}" has memory of "{pair[0]}", which is {matcher.get_role(pair[0])};'
            " declare the same role for both in roles, or give each its own memory"
        )
    samples = {it: _sample_array(matcher.copy_array(it)) for it in public_names} if _samples else {}
    local_samples = {
        sample
        for own_samples, trained_samples in list(_samples.values())
        if not trained_samples.isdisjoint(filter(None, samples.values()))
        for sample in filter(None, own_samples)
    }
    if names := [
        name
        for name in public_names
        if (_local_roles.get_value(source, name) or samples.get(name) in local_samples)
        and not matches_pattern(name, patterns)
    ]:
        raise InvalidTensorError(
            f"the weights come from a model that declares {format_names(names)} local, and would"
            ' lose that role; pass the Model itself, or declare them "local" or "shared" in roles'
        )
    _written_hashes.add(matcher.native.compute_hash())


def _sample_array(array: NDArray[Any]) -> bytes:
    """Return no bytes for a constant, which unrelated tensors have too."""
    sample = array.flat[:: array.size // _SAMPLE_SIZE + 1].real.astype("f4")
    return sample.tobytes() if len(np.unique(sample)) > 1 else b""
