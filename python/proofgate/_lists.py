"""Finds the running statistics in a list of arrays, which has no names to show them.

PyTorch and Keras both list a layer as scale, offset, mean and variance, which have one shape. So
only a vector without negative values that follows another of its shape can be a variance.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate.errors import InvalidTensorError

_INITIAL_BATCH_NORMALIZATION = [1, 0, 0, 1]


def find_variances(arrays: Sequence[NDArray[Any]], is_excluded: Callable[[int], bool]) -> list[int]:
    """Return the index of each running variance, whose mean precedes it.

    Raises `InvalidTensorError` if an array can be either a variance or a trained vector.
    """
    indices: list[int] = []
    has_matrix = any(array.ndim > 1 for array in arrays)
    for index, array in enumerate(arrays):
        run = _list_run(arrays, index, indices[-1] + 1 if indices else 0)
        if len(run) < 2 or array.min() < 0 or array.max() == 0 or is_excluded(index):
            continue
        following = arrays[index + 1] if index + 1 < len(arrays) else None
        if _is_counter(arrays, index + 1) or _has_values(run[-4:], _INITIAL_BATCH_NORMALIZATION):
            indices.append(index)
            continue
        # A variance is still 1 only if no batch has changed its mean either.
        if _has_values([array], [1]) and np.ptp(run[-2]) > 0:
            continue
        has_offset = following is not None and following.shape == array.shape
        # JAX sorts the leaves of a tree, which puts "batch_stats" before all parameters.
        follows_matrix = any(earlier.ndim > 1 for earlier in arrays[:index])
        is_scale = has_offset and follows_matrix
        is_scale = is_scale and (len(run) == 2 or _has_values([array, following], [1, 0]))
        is_mean = has_offset and _is_counter(arrays, index + 2)
        # Single values are positive by chance too often to mean anything in a shorter run.
        if has_matrix and not is_scale and not is_mean and (array.size > 1 or len(run) >= 4):
            raise InvalidTensorError(
                f"arrays {index - 1} and {index} of the list can be a running mean and variance,"
                " which must not be trained as weights; pass the Keras model, the PyTorch module"
                " or a mapping from names to arrays instead of the list"
            )
    return indices


def check_float8_scales(arrays: Sequence[NDArray[Any]], is_declared: Callable[[int], bool]) -> None:
    """Fail for the three pairs of a scale and its history that a float8 layer of Keras lists."""
    shapes = [array.shape for array in arrays]
    for start, history_shape in enumerate(shapes[1:]):
        is_match = len(history_shape) == 1 and shapes[start : start + 6] == [(), history_shape] * 3
        if is_match and not all(map(is_declared, range(start, start + 6))):
            raise InvalidTensorError(
                f"arrays {start} to {start + 5} of the list can be the scales of a float8 layer and"
                ' their histories, which averaging can make 0; declare them "local" or "frozen" in'
                " roles, or pass the Keras model instead of the list"
            )


def _is_counter(arrays: Sequence[NDArray[Any]], index: int) -> bool:
    """Return whether `index` holds an integer, as PyTorch lists one after each variance."""
    return index < len(arrays) and arrays[index].dtype.kind == "i" and arrays[index].size == 1


def _list_run(arrays: Sequence[NDArray[Any]], end: int, lowest: int) -> list[NDArray[Any]]:
    """Return the consecutive float vectors of one shape, from `lowest` on, that end at `end`."""
    run: list[NDArray[Any]] = []
    for array in reversed(arrays[lowest : end + 1]):
        is_vector = array.dtype.kind == "f" and array.ndim == 1 and array.size > 0
        if not is_vector or array.shape != arrays[end].shape:
            break
        run.insert(0, array)
    return run


def _has_values(arrays: Sequence[Any], values: Sequence[int]) -> bool:
    return len(arrays) == len(values) and all(map(np.all, map(np.equal, arrays, values)))
