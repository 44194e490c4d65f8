"""Records the base of a PEFT adapter in its model, and refuses a module with another.

Banks may hold the base in another float dtype, so a fingerprint is no digest. It is the norm of a
sample of a tensor and a few projections of it, whose differences estimate the distance of two.
"""

import gc
import hashlib
import sys
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from proofgate._names import format_names, match_names
from proofgate._sources import Source, identify_memory, read_source
from proofgate._storage import is_meta_tensor, is_sharded
from proofgate.errors import InvalidTensorError

_SAMPLE_SIZE = 1024
_PROJECTION_COUNT = 4
_SIGN_BYTES = hashlib.shake_128(b"proofgate.base").digest(_PROJECTION_COUNT * _SAMPLE_SIZE)
_SIGNS = np.frombuffer(_SIGN_BYTES, "u1").reshape(_PROJECTION_COUNT, -1) % 2 * 2.0 - 1
# Rounding to bfloat16 changes a value by 0.4% at most, and float16 a tiny one by 3e-8.
_RELATIVE_TOLERANCE = 0.01
_ABSOLUTE_TOLERANCE = 1e-5


def find_adapter_owner(source: Source) -> Source | None:
    """Return the live PEFT module that has the memory of the tensors in `source`, if there is one.

    That is how `get_peft_model_state_dict` leads back to its module.
    """
    identities = set(filter(None, map(identify_memory, source.tensors.values())))
    if source.has_adapter or not identities or "peft" not in sys.modules:
        return None
    gc.collect()  # Otherwise the file would depend on when an unreachable module is collected.
    module_type = sys.modules["torch"].nn.Module
    modules: list[Any] = [it for it in gc.get_objects() if issubclass(type(it), module_type)]
    owners = [
        read_source(module)
        for module in modules
        if "peft_config" in vars(module) or issubclass(type(module), sys.modules["peft"].PeftModel)
        if not identities.isdisjoint(map(identify_memory, module.parameters()))
    ]
    # A PEFT model has further ones as submodules. The outermost has the longest names.
    return max(owners, key=lambda it: sum(map(len, it.tensors)), default=None)


def describe_adapter(source: Source, owner: Source) -> tuple[dict[str, str], dict[str, str]]:
    """Return the scalings of the tensors in `source`, and the fingerprints of the base."""
    names = {identify_memory(tensor): name for name, tensor in source.tensors.items()}
    names.pop(None, None)
    identities = {name: identify_memory(tensor) for name, tensor in owner.tensors.items()}
    labels = {
        names[identities[name]]: label
        for name, label in owner.labels.items()
        if identities[name] in names
    }
    # A copy in modules_to_save replaces its original, which is often initialized at random.
    base_names = [
        name
        for name in owner.tensors.keys() - owner.adapter_names.keys() - owner.parameter_names
        if identities[name] not in names and "original_module" not in name.split(".")
    ]
    fingerprints = {name: _compute_fingerprint(owner, name) for name in base_names}
    return labels, {
        name: " ".join(f"{value:.5g}" for value in values)
        for name, values in fingerprints.items()
        if values is not None and np.isfinite(values).all()
    }


def list_mismatched_names(
    recorded: Mapping[str, str], source: Source, names: Collection[str]
) -> list[str]:
    """Return the tensors `names` of `source` that differ from their `recorded` fingerprint."""
    pairs = match_names(source.tensors, recorded)
    other_names = []
    for name in sorted(pairs.keys() & set(names)):
        if (found := _compute_fingerprint(source, name)) is not None:
            expected = np.array(recorded[pairs[name]].split(), "f8")
            distance = np.sqrt(np.mean((found - expected) ** 2))
            if not distance <= _RELATIVE_TOLERANCE * expected[0] + _ABSOLUTE_TOLERANCE:
                other_names.append(name)
    return other_names


def check_base(recorded: Mapping[str, str], source: Source, names: Collection[str]) -> None:
    if other_names := list_mismatched_names(recorded, source, names):
        raise InvalidTensorError(
            f"the base of the module has other values in {format_names(other_names)} than that of"
            " the initial model, so the adapter would compute another function. Load the common"
            " base, with its original running statistics, or pass the tensors that this bank keeps"
            " for itself as skip"
        )


def _compute_fingerprint(source: Source, name: str) -> Any:
    """Return None for a tensor whose values are not floats in this process's memory."""
    tensor = source.tensors[name]
    if name in source.quantized_names or not hasattr(tensor, "is_floating_point"):
        return None
    if is_meta_tensor(tensor) or is_sharded(tensor) or not identify_memory(tensor):
        return None
    if not tensor.is_floating_point() or tensor.element_size() == 1:
        return None
    flat = tensor.detach().flatten()
    sample = flat[:: len(flat) // _SAMPLE_SIZE + 1].cpu().double().numpy()
    return np.array([np.linalg.norm(sample), *_SIGNS[:, : len(sample)] @ sample])
