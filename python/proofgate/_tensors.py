"""Converts NumPy arrays and PyTorch tensors to and from row-major little-endian bytes."""

import sys
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from proofgate._storage import is_meta_tensor, is_sharded
from proofgate.errors import InvalidTensorError

Weights: TypeAlias = Any
"""A PyTorch module, a Keras model, tensors by name (nested or not), or a list of arrays."""

EncodedTensor: TypeAlias = tuple[str, str, tuple[int, ...], bytes]

_NUMPY_DTYPES: dict[str, np.dtype[Any]] = {
    "BOOL": np.dtype("?"),
    **{f"F{8 * size}": np.dtype(f"<f{size}") for size in (2, 4, 8)},
    **{f"I{8 * size}": np.dtype(f"<i{size}") for size in (1, 2, 4, 8)},
    **{f"U{8 * size}": np.dtype(f"<u{size}") for size in (1, 2, 4, 8)},
}
_DTYPE_NAMES = {dtype: name for name, dtype in _NUMPY_DTYPES.items()}
# A model can hold these dtypes only in an excluded tensor.
_EXCLUDED_DTYPE_NAMES = {"complex64": "C64", "float8_e4m3fn": "F8_E4M3", "float8_e5m2": "F8_E5M2"}


def encode_tensors(weights: Mapping[str, Any]) -> list[EncodedTensor]:
    """Copy each tensor in its own dtype, whatever its strides, byte order or device."""
    tensors = {}
    # Reading a sharded tensor is a collective call, which all ranks must make in one order.
    for name in sorted(weights):
        try:
            tensors[name] = (name, *_encode_tensor(weights[name]))
        except (TypeError, ValueError, RuntimeError) as error:
            raise InvalidTensorError(f'tensor "{name}" cannot be read: {error}') from error
    return [tensors[name] for name in weights]


def encode_initial_tensors(weights: Mapping[str, Any]) -> list[EncodedTensor]:
    """Do the same as `encode_tensors`, also for the dtypes that only excluded tensors have."""
    dtype_names = {
        name: _EXCLUDED_DTYPE_NAMES.get(_get_dtype(each)) for name, each in weights.items()
    }
    views = {
        name: _view_bits(each) if dtype_names[name] else each for name, each in weights.items()
    }
    return [
        (name, dtype_names[name] or dtype_name, shape, data)
        for name, dtype_name, shape, data in encode_tensors(views)
    ]


def _view_bits(value: Any) -> Any:
    """Return `value` as integers of the same size."""
    library = sys.modules["torch"] if hasattr(value, "detach") else np
    return value.view(library.int64 if _get_dtype(value) == "complex64" else library.uint8)


def _get_dtype(tensor: Any) -> str:
    return str(getattr(tensor, "dtype", type(tensor))).removeprefix("torch.")


def read_array(name: str, tensor: Any) -> NDArray[Any]:
    return decode_tensor(*encode_tensors({name: tensor})[0])


def is_float(tensor: Any) -> bool:
    return "float" in _get_dtype(tensor) or "complex" in _get_dtype(tensor)


def get_narrow_dtype(tensor: Any) -> str | None:
    """Return "BF16" or "F16" if `tensor` has that dtype."""
    return {"bfloat16": "BF16", "float16": "F16"}.get(_get_dtype(tensor))


def _encode_tensor(value: Any) -> tuple[str, tuple[int, ...], bytes]:
    # A caller that has a PyTorch tensor has imported torch; no other caller pays for the import.
    torch = sys.modules.get("torch")
    if torch is not None and isinstance(value, torch.Tensor):
        if is_meta_tensor(value):
            raise ValueError('it is on the device "meta", which holds no values')
        if is_sharded(value):
            value = value.detach().full_tensor()
        if value.dtype == torch.bfloat16:
            return "BF16", *_encode_tensor(value.detach().view(torch.int16))[1:]
        value = value.numpy(force=True)
    elif hasattr(value, "numpy"):  # Flower, Keras and TensorFlow
        value = value.numpy()
    array = np.asarray(value)
    dtype = array.dtype if array.dtype.isnative else array.dtype.newbyteorder("<")
    # JAX and Keras hold bfloat16 in the NumPy extension dtype of ml_dtypes.
    dtype_name = _DTYPE_NAMES.get(dtype) or {"bfloat16": "BF16"}.get(dtype.name)
    if dtype_name is None:
        raise TypeError(f"its dtype is {dtype}; expected a float, an integer or bool")
    return dtype_name, array.shape, array.astype(dtype, copy=False).tobytes()


def convert_array(array: NDArray[Any], dtype_name: str | None) -> NDArray[Any]:
    """Return `array` in the safetensors dtype `dtype_name`, or as it is if NumPy lacks that."""
    return array.astype(_NUMPY_DTYPES.get(dtype_name or "", array.dtype), copy=False)


def decode_tensor(
    name: str, dtype_name: str, shape: Sequence[int], data: bytes | bytearray
) -> NDArray[Any]:
    """Return an array over `data`. The floats that NumPy lacks become float32."""
    if dtype_name == "BF16":
        bits: NDArray[Any] = np.frombuffer(data, "<u2").astype("<u4") << 16
        return bits.view("<f4").reshape(shape)
    if dtype_name == "C64":
        return np.frombuffer(data, "<c8").reshape(shape)
    if dtype_name in ("F8_E4M3", "F8_E5M2"):
        return _list_float8_values(dtype_name).take(np.frombuffer(data, "u1")).reshape(shape)
    if dtype_name not in _NUMPY_DTYPES:
        raise InvalidTensorError(f'tensor "{name}" has dtype {dtype_name}, which NumPy lacks')
    return np.frombuffer(data, _NUMPY_DTYPES[dtype_name]).reshape(shape)


def _list_float8_values(dtype_name: str) -> NDArray[Any]:
    """Return the value of each byte, through the float16 that has the same sign and mantissa."""
    codes = np.arange(256, dtype="<u2")
    if dtype_name == "F8_E5M2":
        return (codes << 8).view("<f2").astype("f4")
    # The bias of the exponent is 7 instead of 15, and only the largest code is NaN.
    values = ((codes & 0x80) << 8 | (codes & 0x7F) << 7).view("<f2").astype("f4") * 2**8
    return np.where(codes & 0x7F == 0x7F, np.float32("nan"), values)
