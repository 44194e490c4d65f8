"""Writes arrays into a PyTorch module, a Keras model or a nested mapping."""

import re
from collections.abc import Mapping
from typing import Any

from numpy.typing import NDArray

from proofgate._sources import is_keras_model, is_torch_module, iterate_leaves


def assign_arrays(target: Any, names: list[str], arrays: Mapping[str, NDArray[Any]]) -> None:
    """Replace the tensors that `arrays` names. `names` lists all of `target`, in its order."""
    if is_keras_model(target):
        for name, variable in zip(names, target.weights, strict=True):
            if name in arrays:
                variable.assign(arrays[name])
        # A Normalization layer computes with copies of its variables.
        for layer in target._flatten_layers():
            if hasattr(layer, "finalize_state") and layer.weights:
                layer.finalize_state()
    elif is_torch_module(target):
        import torch

        # The module's own state has the `_metadata` that selects the version of each loader.
        state = target.state_dict()
        state.update({name: torch.from_numpy(array) for name, array in arrays.items()})
        target.load_state_dict(state)
    else:
        for name, (parent, key) in list(iterate_leaves(target)):
            if name in arrays:
                parent[key] = arrays[name].astype(parent[key].dtype)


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


def has_adapter(target: Any) -> bool:
    """Return True for a PEFT model, whose frozen base comes from elsewhere than the adapter."""
    return bool(getattr(target, "peft_config", None))
