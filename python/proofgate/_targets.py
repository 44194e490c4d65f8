"""Writes arrays into a PyTorch module, a Keras model or a nested mapping."""

import re
from collections.abc import Mapping
from typing import Any

from numpy.typing import NDArray

from proofgate._sources import Source, is_keras_model, is_torch_module, iterate_leaves
from proofgate._storage import is_sharded
from proofgate.errors import InvalidTensorError


def assign_arrays(target: Any, source: Source, arrays: Mapping[str, NDArray[Any]]) -> None:
    """Replace the tensors that `arrays` names. `source` was read from `target`."""
    if is_keras_model(target):
        for name, variable in zip(source.tensors, target.weights, strict=True):
            if name in arrays:
                variable.assign(arrays[name])
        # A Normalization layer computes with copies of its variables.
        for layer in target._flatten_layers():
            if hasattr(layer, "finalize_state") and layer.weights:
                layer.finalize_state()
    elif is_torch_module(target):
        _assign_to_module(target, source, arrays)
    else:
        for name, (parent, key) in list(iterate_leaves(target)):
            if name in arrays:
                parent[key] = arrays[name].astype(parent[key].dtype)


def _assign_to_module(module: Any, source: Source, arrays: Mapping[str, NDArray[Any]]) -> None:
    import torch

    # The module's own state has the `_metadata` that selects the version of each loader.
    state = module.state_dict()
    for name, array in arrays.items():
        value, current = torch.from_numpy(array), source.tensors[name]
        if name in source.offloaded:
            source.offloaded[name].write_value(value.to(current.dtype, copy=True))
        elif is_sharded(current):
            distribute_tensor = torch.distributed.tensor.distribute_tensor
            state[name] = distribute_tensor(value, current.device_mesh, current.placements)
        else:
            state[name] = value
    # A strict load fails on a 4-bit layer, which saves entries that it does not load.
    result = module.load_state_dict(state, strict=False)
    for name in arrays.keys() & result.unexpected_keys:
        raise InvalidTensorError(f'the module saves tensor "{name}", but does not load it')


def is_obsolete_buffer(target: Any, name: str) -> bool:
    """Return True if `target` computes the buffer `name` itself, though older versions saved it."""
    if not is_torch_module(target):
        return False
    # Transformers lists the patterns on the model that declares the buffer, which can be nested.
    return any(f".{buffer}".endswith(f".{name}") for buffer, _ in target.named_buffers()) or any(
        re.search(pattern, name)
        for module in target.modules()
        for pattern in getattr(module, "_keys_to_ignore_on_load_unexpected", None) or ()
    )
