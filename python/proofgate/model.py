"""Models as named NumPy arrays."""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any

from numpy.typing import NDArray

from proofgate import _native
from proofgate._tensors import Weights, decode_tensor, encode_tensors

if TYPE_CHECKING:
    import torch


class Model(Mapping[str, NDArray[Any]]):
    """A verified model: NumPy arrays by name, sorted by name. Trained tensors are float32.

    The arrays are this object's own copies, so training may change them in place. `hash` and
    `save` always refer to the verified model.
    """

    def __init__(self, native: _native.Model) -> None:
        self._native = native

    @cached_property
    def _arrays(self) -> dict[str, NDArray[Any]]:
        return {tensor[0]: decode_tensor(*tensor) for tensor in self._native.copy_tensors()}

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self._arrays[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Model) and self.hash == other.hash

    def __repr__(self) -> str:
        return f"Model(hash={self.hash!r})"

    @property
    def hash(self) -> str:
        """The SHA-256 hash that the coordinators signed, in hexadecimal."""
        return self._native.compute_hash()

    def is_trained(self, name: str) -> bool:
        """Return False for an excluded tensor, which keeps its initial value in every round."""
        return self._native.is_trained(name)

    def load_into(self, module: "torch.nn.Module") -> None:
        """Copy the trained tensors into `module`, which keeps its own running statistics."""
        import torch

        local_state = module.state_dict()
        state = {
            name: torch.from_numpy(array) if self.is_trained(name) else local_state.get(name)
            for name, array in self.items()
        }
        module.load_state_dict(state)

    def save(self, path: str | PathLike[str]) -> None:
        """Write the model as a safetensors file, whose SHA-256 hash is `hash`."""
        Path(path).write_bytes(self._native.to_bytes())


def write_initial_model(
    path: str | PathLike[str],
    weights: Weights | Sequence[NDArray[Any]],
    exclude: Sequence[str] = (),
) -> Model:
    """Write the safetensors file that an operator loads before round 1.

    The arrays of a list are named "0", "1" and so on, as in Flower. Integer tensors and running
    statistics are excluded from training, as is each name that matches a pattern in `exclude`.
    """
    if isinstance(weights, Sequence):
        weights = {str(index): array for index, array in enumerate(weights)}
    patterns = [exclude] if isinstance(exclude, str) else list(exclude)
    model = Model(_native.Model(encode_tensors(weights), patterns))
    model.save(path)
    return model
