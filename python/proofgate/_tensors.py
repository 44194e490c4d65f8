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


def read_array(name: str, tensor: Any) -> NDArray[Any]:
    return decode_tensor(*encode_tensors({name: tensor})[0])


def is_float(tensor: Any) -> bool:
    return "float" in str(getattr(tensor, "dtype", type(tensor)))


def get_narrow_dtype(tensor: Any) -> str | None:
    """Return "BF16" or "F16" if `tensor` has that dtype."""
    dtype = str(getattr(tensor, "dtype", "")).removeprefix("torch.")
    return {"bfloat16": "BF16", "float16": "F16"}.get(dtype)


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
    """Return an array over `data`. NumPy has no bfloat16, so that becomes float32."""
    if dtype_name == "BF16":
        bits: NDArray[Any] = np.frombuffer(data, "<u2").astype("<u4") << 16
        return bits.view("<f4").reshape(shape)
    if dtype_name not in _NUMPY_DTYPES:
        raise InvalidTensorError(f'tensor "{name}" has dtype {dtype_name}, which NumPy lacks')
    return np.frombuffer(data, _NUMPY_DTYPES[dtype_name]).reshape(shape)
