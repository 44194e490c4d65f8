"""Transformers renames, splits and stacks some tensors when it saves a module.

A model that was imported from such a checkpoint has the saved form, and a module has the other.
"""

import sys
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._names import match_names, matches_pattern
from proofgate._sources import Source, is_torch_module
from proofgate._tensors import read_array
from proofgate.errors import InvalidTensorError


@dataclass(frozen=True)
class Conversion:
    """How the tensors of a module become those of its checkpoint."""

    saved_names: dict[str, str]
    """The name in the checkpoint of each tensor that is saved as it is."""
    shapes: dict[str, tuple[int, ...]]
    """The shapes of the other tensors. Their values, in this order, form one flat vector."""
    indices: dict[str, NDArray[Any]]
    """The other tensors of the checkpoint, as indices into that vector."""

    def convert_source(self, source: Source) -> Source:
        """Return `source` in the form of the checkpoint."""
        names = self._match_source(source)
        if not self.shapes.keys() <= names.keys():
            return source
        renames = {names[name]: saved for name, saved in self.saved_names.items() if name in names}
        converted_names = {names[name] for name in self.shapes}
        values = self._read_vector(source, names)

        def rename(local_names: Collection[str]) -> set[str]:
            return {renames.get(name, name) for name in local_names if name not in converted_names}

        return replace(
            source,
            tensors={
                renames.get(name, name): tensor
                for name, tensor in source.tensors.items()
                if name not in converted_names
            }
            | {name: values[index] for name, index in self.indices.items()},
            parameter_names=rename(source.parameter_names),
            quantized_names=rename(source.quantized_names),
            offloaded={renames.get(name, name): each for name, each in source.offloaded.items()},
        )

    def list_skipped_names(self, source: Source, skip: Sequence[str]) -> list[str]:
        """Return the tensors of the checkpoint whose name in the module matches one of `skip`."""
        own_names = {
            name
            for name, local_name in self._match_source(source).items()
            if matches_pattern(name, skip) or matches_pattern(local_name, skip)
        }
        names = [saved for name, saved in self.saved_names.items() if name in own_names]
        if own_names.isdisjoint(self.shapes):
            return names
        sizes = [prod(shape) for shape in self.shapes.values()]
        is_skipped = np.repeat([name in own_names for name in self.shapes], sizes)
        for name, index in self.indices.items():
            if is_skipped[index].all():
                names.append(name)
            elif is_skipped[index].any():
                raise InvalidTensorError(
                    f'skip matches only some of the tensors that the model stores as "{name}";'
                    " expected all or none of them"
                )
        return names

    def restore_arrays(
        self, source: Source, arrays: Mapping[str, NDArray[Any]]
    ) -> dict[str, NDArray[Any]]:
        """Return `arrays`, which have the form of the checkpoint, in the form of `source`."""
        names = self._match_source(source)
        local_names = {saved: names[name] for name, saved in self.saved_names.items()}
        restored, values = {}, self._read_vector(source, names)
        for name, array in arrays.items():
            if name in self.indices:
                values[self.indices[name]] = array
            else:
                restored[local_names.get(name, name)] = array
        return restored | {
            names[name]: array for name, array in _split_vector(values, self.shapes).items()
        }

    def _match_source(self, source: Source) -> dict[str, str]:
        """Map the names in the module to those in `source`, which can be of a wrapper."""
        return match_names([*self.saved_names, *self.shapes], source.tensors)

    def _read_vector(self, source: Source, names: Mapping[str, str]) -> NDArray[Any]:
        arrays = [read_array(name, source.read_value(names[name])) for name in self.shapes]
        return np.concatenate([np.zeros(0, "f4"), *(array.reshape(-1) for array in arrays)])


def find_conversion(module: Any, model_names: Collection[str]) -> Conversion | None:
    """Return the conversion under which `module` has more of `model_names`, if there is one."""
    loading = sys.modules.get("transformers.core_model_loading")
    revert = getattr(loading, "revert_weight_conversion", None)
    if revert is None or (pretrained := _find_pretrained_model(module)) is None:
        return None
    state = pretrained.state_dict()
    if not all(hasattr(tensor, "numel") for tensor in state.values()):
        return None
    # A tensor that is only renamed stays the same object. No values are needed to see that.
    empty = sys.modules["torch"].empty
    placeholders = {name: empty(tensor.shape, device="meta") for name, tensor in state.items()}
    saved = revert(pretrained, dict(placeholders))
    if len(match_names(saved, model_names)) <= len(match_names(state, model_names)):
        return None
    names_by_id = {id(tensor): name for name, tensor in saved.items()}
    saved_names = {
        name: names_by_id[id(tensor)]
        for name, tensor in placeholders.items()
        if id(tensor) in names_by_id
    }
    shapes = {name: tuple(state[name].shape) for name in state if name not in saved_names}
    indices = _trace_indices(lambda tensors: revert(pretrained, tensors), shapes)
    return None if indices is None else Conversion(saved_names, shapes, indices)


def list_unsaved_names(module: Any) -> list[str]:
    """Return the tensors that Transformers computes itself, and leaves out of a checkpoint."""
    return list(getattr(_find_pretrained_model(module), "_keys_to_ignore_on_save", None) or ())


def _find_pretrained_model(module: Any) -> Any:
    layers = module.modules() if is_torch_module(module) else ()
    return next((each for each in layers if hasattr(type(each), "_keys_to_ignore_on_save")), None)


def _trace_indices(
    convert: Callable[[dict[str, Any]], dict[str, Any]], shapes: Mapping[str, tuple[int, ...]]
) -> dict[str, NDArray[Any]] | None:
    """Apply `convert` to the indices of the values. Return None unless it only moves them."""
    count = sum(map(prod, shapes.values()))
    vector = np.arange(count, dtype="i4" if count < 2**31 else "i8")
    from_numpy = sys.modules["torch"].from_numpy
    tensors = {name: from_numpy(array) for name, array in _split_vector(vector, shapes).items()}
    indices = {name: tensor.numpy() for name, tensor in convert(tensors).items()}
    is_used = np.zeros(count, bool)
    for index in indices.values():
        if index.dtype != vector.dtype:
            return None
        is_used[index] = True
    return indices if is_used.all() and sum(it.size for it in indices.values()) == count else None


def _split_vector(
    vector: NDArray[Any], shapes: Mapping[str, tuple[int, ...]]
) -> dict[str, NDArray[Any]]:
    parts = np.split(vector, np.cumsum([prod(shape) for shape in shapes.values()], dtype=int))
    return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=False)}
