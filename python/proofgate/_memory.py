"""Finds tensors whose memory overlaps, whatever their shapes, strides and dtypes."""

from collections.abc import Iterable
from itertools import product
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._sources import Source, identify_memory
from proofgate._storage import is_sharded
from proofgate.errors import InvalidTensorError

# NumPy's exact test can take exponential time for unusual strides.
_MAX_OVERLAP_WORK = 100_000


def check_no_overlap(
    source: Source, private_names: Iterable[str], shared_names: Iterable[str]
) -> None:
    if pair := find_overlap(source, private_names, shared_names):
        raise InvalidTensorError(
            f'the module ties tensor "{pair[1]}", which is shared with the other banks,'
            f' to "{pair[0]}", which is local or skipped; untie them in the module, or'
            " keep both at the bank"
        )


def find_overlap(
    source: Source, first_names: Iterable[str], second_names: Iterable[str]
) -> tuple[str, str] | None:
    """Return a name of each group whose tensors have a byte in common, if there are such."""

    def list_regions(names: Iterable[str]) -> list[tuple[str, Any, NDArray[Any]]]:
        # `source` has copies of Keras variables, whose values are tensors on the PyTorch backend.
        values = (
            (it, getattr(source.variables.get(it), "value", source.tensors[it])) for it in names
        )
        return [(name, *region) for name, value in values if (region := _describe_memory(value))]

    first_regions = list_regions(first_names)
    for first, second in product(
        first_regions, list_regions(second_names) if first_regions else ()
    ):
        # One plain array under two names, as in `[np.zeros(3)] * 2`, is not meant as a tie.
        is_placeholder = first[2] is second[2] and not identify_memory(first[2])
        if first[1] == second[1] and not is_placeholder and _shares_memory(first[2], second[2]):
            return first[0], second[0]
    return None


def _shares_memory(first: NDArray[Any], second: NDArray[Any]) -> bool:
    try:
        return bool(np.shares_memory(first, second, _MAX_OVERLAP_WORK))  # type: ignore[arg-type]
    except RuntimeError:
        return True


def _describe_memory(value: Any) -> tuple[str, NDArray[Any]] | None:
    """Return the device, and an array with the addresses of `value`. It must never be read."""
    if isinstance(value, np.ndarray):
        return "cpu", value
    if not (identity := identify_memory(value)):
        return None
    if is_sharded(value):
        # Equal tensors must overlap on every rank, also on one whose shard is empty.
        return repr(identity), _SHARD_REGION[:]
    size = value.element_size()
    interface = {
        "version": 3,
        "data": (value.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(value.shape),
        "strides": tuple(size * stride for stride in value.stride()),
    }
    return str(value.device), np.asarray(SimpleNamespace(__array_interface__=interface))


_SHARD_REGION = np.zeros(1)
