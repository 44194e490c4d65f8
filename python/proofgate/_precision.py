"""Recognizes weights that were trained in 16 bits and then widened, as by `tensor.float().numpy()`.

Their training started from the model rounded to 16 bits. Compared with the model itself, they
would have that rounding error as their update.
"""

from collections.abc import Callable, Mapping
from itertools import product
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from proofgate._names import format_names
from proofgate._tensors import EncodedTensor, decode_tensor
from proofgate.errors import InvalidTensorError

GetStart: TypeAlias = Callable[[str], NDArray[Any] | None]
"""Returns the values that the bank received for a tensor; None if the model lacks it."""
_Counts: TypeAlias = tuple[int, int]
"""How many values equal their rounded start, and how many need a dtype's whole precision."""

# A sample of this size shows that a tensor was trained in 32 bits, without a pass over all values.
_SAMPLE_SIZE = 64

# The last two bits of each dtype's significand, within a float32.
_LAST_BITS = {"BF16": 3 << 16, "F16": 3 << 13}
_MIN_PRECISE_COUNT = 4
_WIDER_DTYPES = {"BF16": ("F16", "F32", "F64"), "F16": ("F32", "F64")}
# A rounding error of up to this share of an update's norm needs no decision.
_MAX_ERROR_SHARE = 0.1
_DTYPE_NAMES = {"bfloat16": "BF16", "float16": "F16", "float32": "F32"}


def round_array(array: NDArray[Any], dtype_name: str) -> NDArray[Any]:
    """Round to the nearest "BF16" or "F16" value, with ties to even. The result is float32."""
    with np.errstate(over="ignore", invalid="ignore"):
        if dtype_name == "F16":
            return array.astype(np.float16).astype(np.float32)
        bits = array.astype(np.float32).reshape(-1).view(np.uint32)
    rounded: NDArray[Any] = (bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000
    return rounded.view(np.float32).reshape(array.shape)


def parse_dtype(dtype: Any) -> str | None:
    """Return the safetensors name of a dtype of any framework, or of its name."""
    text = str(getattr(dtype, "__name__", dtype)).removeprefix("torch.")
    if dtype is not None and text not in _DTYPE_NAMES:
        raise InvalidTensorError(f"training_dtype is {text}; expected one of {list(_DTYPE_NAMES)}")
    return _DTYPE_NAMES.get(text)


def find_training_dtypes(
    arrays: Mapping[str, NDArray[Any]],
    get_start: GetStart,
    declared_dtype: str | None,
    *,
    refuses_constants: bool = False,
) -> dict[str, str]:
    """Map each float32 or float64 array that was trained in 16 bits to "BF16" or "F16".

    All values of such an array fit the dtype. Constants such as 0.5 do so too, so without
    `declared_dtype` some value must also equal its rounded start, and differ from the exact one, or
    several fractions must need the dtype's whole precision. Fewer of those are refused, and with
    `refuses_constants` any fraction is, unless another array has changed in 32 bits.
    """
    if declared_dtype == "F32":
        return {}
    if declared_dtype:
        return {
            name: declared_dtype for name in arrays if _fits_dtype(arrays[name], declared_dtype)
        }
    counts: dict[str, dict[str, _Counts]] = {"BF16": {}, "F16": {}}
    unclear_names = []
    for (dtype_name, own_counts), (name, array) in product(counts.items(), arrays.items()):
        if not _fits_dtype(array, dtype_name):
            continue
        own_counts[name], start = (0, 0), get_start(name)
        if start is None or start.shape != array.shape:
            continue
        rounded_start = round_array(start, dtype_name)
        rounded_count = int(np.count_nonzero((array != start) & (array == rounded_start)))
        sample = array.flat[:_SAMPLE_SIZE].astype(np.float32)
        fractions = np.unique(sample[(sample != start.flat[:_SAMPLE_SIZE]) & (sample % 1 != 0)])
        precise_count = int(np.count_nonzero(fractions.view(np.uint32) & _LAST_BITS[dtype_name]))
        own_counts[name] = rounded_count, precise_count
        is_suspect = precise_count > 0 or (refuses_constants and fractions.size > 0)
        if is_suspect and not np.array_equal(start, rounded_start):
            unclear_names.append(name)
    dtypes = _select_dtypes(counts)
    # One float32 value in 8,192 fits float16, so a scalar proves nothing beside wider changes.
    wide_names = arrays.keys() - counts["BF16"].keys() - counts["F16"].keys()
    starts = ((arrays[name], get_start(name)) for name in wide_names)
    wide_changes = (start is not None and not np.array_equal(it, start) for it, start in starts)
    if unclear_names and not dtypes and not any(wide_changes):
        raise InvalidTensorError(
            f"all values of {format_names(sorted(set(unclear_names)))} fit 16 bits, but they are"
            " too few to show whether training started from the rounded model; pass training_dtype,"
            f" as one of {list(_DTYPE_NAMES)}"
        )
    return dtypes


def _select_dtypes(counts: Mapping[str, Mapping[str, _Counts]]) -> dict[str, str]:
    """Give the arrays the dtype with the most evidence, except those that have more for the other.

    A few values can fit the other dtype by chance, so one array must show it alone.
    """
    totals = {
        dtype_name: (sum(it[0] for it in own.values()), sum(it[1] for it in own.values()))
        for dtype_name, own in counts.items()
    }
    first, second = sorted(totals, key=totals.__getitem__, reverse=True)
    if totals[first] < (0, _MIN_PRECISE_COUNT):
        return {}
    others = {name: it for name, it in counts[second].items() if it > counts[first].get(name, ())}
    is_mixed = any(max(it) >= _MIN_PRECISE_COUNT for it in others.values())
    return dict.fromkeys(counts[first], first) | dict.fromkeys(others if is_mixed else (), second)


def restore_training_dtypes(
    tensors: list[EncodedTensor],
    get_start: GetStart,
    loaded_dtypes: Mapping[str, str],
    declared_dtype: str | None,
) -> list[EncodedTensor]:
    """Encode each widened tensor in the dtype of its training, which changes no value.

    `loaded_dtypes` has the dtypes that are known, because `load_into` has rounded to them.
    """
    arrays = {
        tensor[0]: decode_tensor(*tensor) for tensor in tensors if tensor[1] in ("F32", "F64")
    }
    dtypes = {
        name: dtype_name
        for name, dtype_name in loaded_dtypes.items()
        if name in arrays and _fits_dtype(arrays[name], dtype_name)
    }
    other_arrays = {name: array for name, array in arrays.items() if name not in dtypes}
    dtypes |= find_training_dtypes(other_arrays, get_start, declared_dtype)
    return [
        (name, dtypes[name], shape, _encode_narrow(arrays[name], dtypes[name]))
        if name in dtypes
        else (name, dtype_name, shape, data)
        for name, dtype_name, shape, data in tensors
    ]


def remove_start_rounding(
    tensors: list[EncodedTensor],
    get_start: GetStart,
    loaded_dtypes: Mapping[str, str],
    declared_dtype: str | None,
    may_be_exact: bool,
) -> list[EncodedTensor]:
    """Subtract the rounding error from each tensor that was widened between its load and training.

    `loaded_dtypes` are those to which `load_into` has rounded. With `may_be_exact`, the tensors can
    also be master weights that have started from the exact model, which `declared_dtype` decides.
    """
    if may_be_exact and declared_dtype == "F32":
        return tensors
    corrected, squared_error, squared_change = {}, 0.0, 0.0
    for name, dtype_name, shape, data in tensors:
        if dtype_name not in _WIDER_DTYPES.get(loaded_dtypes.get(name, ""), ()):
            continue
        if (start := get_start(name)) is not None and start.shape == shape:
            values = decode_tensor(name, dtype_name, shape, data).astype("<f8")
            error = round_array(start, loaded_dtypes[name]).astype("<f8") - start
            corrected[name] = name, "F64", shape, np.asarray(values - error).tobytes()
            squared_error += float(np.square(error).sum())
            squared_change += float(np.square(values - start).sum())
    if not may_be_exact or declared_dtype:
        return [corrected.get(tensor[0], tensor) for tensor in tensors]
    if squared_error > _MAX_ERROR_SHARE**2 * squared_change:
        raise InvalidTensorError(
            f"load_into has rounded {format_names(sorted(corrected))} to 16 bits, and these wider"
            " weights may have started from those values or from the exact model; pass the 16-bit"
            ' dtype as training_dtype in the first case, and "float32" in the second'
        )
    return tensors


def _fits_dtype(array: NDArray[Any], dtype_name: str) -> bool:
    return array.dtype in (np.float32, np.float64) and all(
        np.array_equal(round_array(values, dtype_name), values)
        for values in (array.flat[:_SAMPLE_SIZE], array)
    )


def _encode_narrow(array: NDArray[Any], dtype_name: str) -> bytes:
    if dtype_name == "F16":
        return array.astype("<f2").tobytes()
    bits: NDArray[Any] = array.astype("<f4").view("<u4") >> 16
    return bits.astype("<u2").tobytes()
