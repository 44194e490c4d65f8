"""Writes arrays into a PyTorch module, a Keras model or a nested mapping."""

import re
from collections.abc import Mapping, MutableMapping
from typing import Any

from numpy.typing import NDArray

from proofgate._extra_state import is_extra_state, replace_extra_values
from proofgate._keras import is_keras_model, list_wrapped_modules
from proofgate._sources import Source, is_torch_module, iterate_leaves, read_source
from proofgate._storage import is_sharded, list_ancestors
from proofgate.errors import InvalidTensorError


def assign_arrays(target: Any, source: Source, arrays: Mapping[str, NDArray[Any]]) -> None:
    """Replace the tensors that `arrays` names. `source` was read from `target`."""
    if is_keras_model(target):
        _assign_to_keras_model(target, source, arrays)
    elif is_torch_module(target):
        _assign_to_module(target, source, arrays)
    else:
        for name, (parent, key) in list(iterate_leaves(target)):
            if name in arrays and not isinstance(parent, MutableMapping):
                raise InvalidTensorError(
                    f'tensor "{name}" is in a {type(parent).__name__}, which cannot be changed;'
                    " expected a dict, as from flax.core.unfreeze"
                )
            if name in arrays and hasattr(parent[key], "copy_"):
                # The tensors of a `state_dict()` are those of its module.
                parent[key].detach().copy_(_convert_array(arrays[name], parent[key]))
            elif name in arrays or is_extra_state(name):
                parent[key] = _replace_values(name, parent[key], arrays)


def _assign_to_keras_model(model: Any, source: Source, arrays: Mapping[str, NDArray[Any]]) -> None:
    for name, variable in zip(source.tensors, model.weights, strict=False):
        if name in arrays:
            variable.assign(arrays[name])
    for prefix, module in list_wrapped_modules(model).items():
        own_arrays = {
            name.removeprefix(prefix): array
            for name, array in arrays.items()
            if name.startswith(prefix)
        }
        _assign_to_module(module, read_source(module), own_arrays)
    # A Normalization layer computes with copies of its variables, which a traced function embeds.
    layers = list(model._flatten_layers())
    copying_layers = [each for each in layers if hasattr(each, "finalize_state") and each.weights]
    for layer in copying_layers:
        layer.finalize_state()
    for layer in layers if copying_layers else ():
        if hasattr(layer, "predict_function"):
            layer.train_function = layer.test_function = layer.predict_function = None


def _assign_to_module(module: Any, source: Source, arrays: Mapping[str, NDArray[Any]]) -> None:
    import torch

    # The module's own state has the `_metadata` that selects the version of each loader.
    state = module.state_dict()
    # Distributing a tensor is a collective call, which all ranks must make in one order.
    for name in sorted(state):
        if is_extra_state(name):
            state[name] = _replace_values(name, state[name], arrays)
        elif name in arrays and name in source.offloaded:
            value = torch.from_numpy(arrays[name]).to(state[name].dtype, copy=True)
            source.offloaded[name].write_value(value)
        elif name in arrays:
            state[name] = _convert_array(arrays[name], source.tensors[name])
    # A strict load fails on a 4-bit layer, which saves entries that it does not load.
    result = module.load_state_dict(state, strict=False)
    for name in arrays:
        if not set(result.unexpected_keys).isdisjoint(list_ancestors(name)):
            raise InvalidTensorError(f'the module saves tensor "{name}", but does not load it')


def _convert_array(array: NDArray[Any], current: Any) -> Any:
    """Return `array` as a PyTorch tensor that can be copied into `current`."""
    import torch

    value = torch.from_numpy(array)
    if not is_sharded(current):
        return value
    distribute_tensor = torch.distributed.tensor.distribute_tensor
    return distribute_tensor(value, current.device_mesh, current.placements)


def _replace_values(name: str, state: Any, arrays: Mapping[str, NDArray[Any]]) -> Any:
    """Return `state` with the values of `arrays`, each in the type of the one it replaces."""

    def replace_value(name: str, value: Any) -> Any:
        if name not in arrays:
            return value
        if hasattr(value, "copy_"):
            return value.detach().clone().copy_(_convert_array(arrays[name], value))
        return arrays[name].astype(value.dtype) if hasattr(value, "dtype") else arrays[name].item()

    if name in arrays:
        return replace_value(name, state)
    return replace_extra_values(name, state, replace_value)


def is_obsolete_buffer(target: Any, name: str) -> bool:
    """Return True if `target` computes the buffer `name` itself, though older versions saved it."""
    if not is_torch_module(target):
        return False
    # Transformers has moved this buffer from each attention layer to the model.
    if name.endswith("rotary_emb.inv_freq"):
        name = "rotary_emb.inv_freq"
    # Transformers lists the patterns on the model that declares the buffer, which can be nested.
    return any(f".{buffer}".endswith(f".{name}") for buffer, _ in target.named_buffers()) or any(
        re.search(pattern, name)
        for module in target.modules()
        for pattern in getattr(module, "_keys_to_ignore_on_load_unexpected", None) or ()
    )
