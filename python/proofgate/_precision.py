"""Recognizes weights that were trained in 16 bits and then widened, as by `tensor.float().numpy()`.

Their training started from the model rounded to 16 bits. Compared with the model itself, they
would have that rounding error as their update.
"""

from collections.abc import Callable, Mapping
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from proofgate._tensors import EncodedTensor, decode_tensor

GetStart: TypeAlias = Callable[[str], NDArray[Any] | None]
"""Returns the values that the bank received for a tensor; None if the model lacks it."""

# A sample of this size shows that a tensor was trained in 32 bits, without a pass over all values.
_SAMPLE_SIZE = 64

# The last two bits of each dtype's significand, within a float32.
_LAST_BITS = {"BF16": 3 << 16, "F16": 3 << 13}
_MIN_PRECISE_COUNT = 4


def round_array(array: NDArray[Any], dtype_name: str) -> NDArray[Any]:
    """Round to the nearest "BF16" or "F16" value, with ties to even. The result is float32."""
    with np.errstate(over="ignore", invalid="ignore"):
        if dtype_name == "F16":
            return array.astype(np.float16).astype(np.float32)
        bits = array.astype(np.float32).reshape(-1).view(np.uint32)
    rounded: NDArray[Any] = (bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000
    return rounded.view(np.float32).reshape(array.shape)


def infer_training_dtypes(
    arrays: Mapping[str, NDArray[Any]], get_start: GetStart
) -> dict[str, str]:
    """Map each float32 or float64 array that was trained in 16 bits to "BF16" or "F16".

    All values of such an array fit the dtype. Constants such as 0.5 do so too, so some value of
    the submission must also equal its rounded start, and differ from the exact one. If training
    has changed every value, several fractions must instead need the dtype's whole precision.
    """
    dtypes: dict[str, str] = {}
    max_counts = (0, _MIN_PRECISE_COUNT - 1)
    for dtype_name in ("BF16", "F16"):
        names = [name for name, array in arrays.items() if _fits_dtype(array, dtype_name)]
        rounded_count = sum(
            _count_rounded_values(arrays[name], get_start(name), dtype_name) for name in names
        )
        precise_count = sum(
            _count_precise_values(arrays[name], get_start(name), dtype_name) for name in names
        )
        if (counts := (rounded_count, precise_count)) > max_counts:
            dtypes, max_counts = dict.fromkeys(names, dtype_name), counts
    return dtypes


def restore_training_dtypes(
    tensors: list[EncodedTensor], get_start: GetStart, loaded_dtypes: Mapping[str, str]
) -> list[EncodedTensor]:
    """Encode each widened tensor in the dtype of its training, which changes no value.

    `loaded_dtypes` has the dtypes that are known, because `load_into` has rounded to them.
    """
    arrays = {
        tensor[0]: decode_tensor(*tensor) for tensor in tensors if tensor[1] in ("F32", "F64")
    }
    dtypes = infer_training_dtypes(arrays, get_start) | {
        name: dtype_name
        for name, dtype_name in loaded_dtypes.items()
        if name in arrays and _fits_dtype(arrays[name], dtype_name)
    }
    return [
        (name, dtypes[name], shape, _encode_narrow(arrays[name], dtypes[name]))
        if name in dtypes
        else (name, dtype_name, shape, data)
        for name, dtype_name, shape, data in tensors
    ]


def _fits_dtype(array: NDArray[Any], dtype_name: str) -> bool:
    return array.dtype in (np.float32, np.float64) and all(
        np.array_equal(round_array(values, dtype_name), values)
        for values in (array.flat[:_SAMPLE_SIZE], array)
    )


def _count_rounded_values(array: NDArray[Any], start: NDArray[Any] | None, dtype_name: str) -> int:
    if start is None or start.shape != array.shape:
        return 0
    return int(np.count_nonzero((array != start) & (array == round_array(start, dtype_name))))


def _count_precise_values(array: NDArray[Any], start: NDArray[Any] | None, dtype_name: str) -> int:
    """Count the distinct changed fractions in a sample that need the last bits of the dtype."""
    if start is None or start.shape != array.shape:
        return 0
    sample = array.flat[:_SAMPLE_SIZE].astype(np.float32)
    is_precise = sample.view(np.uint32) & _LAST_BITS[dtype_name] != 0
    is_changed_fraction = (sample != start.flat[:_SAMPLE_SIZE]) & (sample != sample.round())
    return len(np.unique(sample[is_precise & is_changed_fraction]))


def _encode_narrow(array: NDArray[Any], dtype_name: str) -> bytes:
    if dtype_name == "F16":
        return array.astype("<f2").tobytes()
    bits: NDArray[Any] = array.astype("<f4").view("<u4") >> 16
    return bits.astype("<u2").tobytes()
