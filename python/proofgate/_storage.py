"""PyTorch tensors that are not plain arrays in memory: offloaded, sharded or quantized ones."""

import sys
from collections import ChainMap
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from proofgate.errors import InvalidTensorError


@dataclass(frozen=True)
class OffloadedTensor:
    """A tensor that a hook of `accelerate` copies from its `weights_map` for each forward pass."""

    hook: Any
    key: str

    def read_value(self) -> Any:
        return self.hook.weights_map[self.key]

    def write_value(self, value: Any) -> None:
        # The hook's own map can be the user's checkpoint on disk, which must not change.
        if not isinstance(self.hook.weights_map, ChainMap):
            self.hook.weights_map = ChainMap({}, self.hook.weights_map)
        self.hook.weights_map[self.key] = value


def find_offloaded_tensors(module: Any, tensors: Mapping[str, Any]) -> dict[str, OffloadedTensor]:
    """Return those of `tensors`, which are the module's own objects, that are offloaded."""
    by_id: dict[int, OffloadedTensor] = {}
    for layer in module.modules():
        hooks = [vars(layer).get("_hf_hook")]
        for hook in hooks:
            hooks.extend(getattr(hook, "hooks", ()))
            if getattr(hook, "offload", False):
                options = {"recurse": hook.place_submodules, "remove_duplicate": False}
                named = [*layer.named_parameters(**options), *layer.named_buffers(**options)]
                by_id |= {id(value): OffloadedTensor(hook, key) for key, value in named}
    return {
        name: by_id[id(value)]
        for name, value in tensors.items()
        if is_meta_tensor(value) and id(value) in by_id
    }


def is_meta_tensor(value: Any) -> bool:
    """Return True for a tensor that has a shape and no values."""
    return getattr(value, "is_meta", False) is True


def is_sharded(value: Any) -> bool:
    """Return True for a `DTensor`, such as a parameter under FSDP2."""
    module = sys.modules.get("torch.distributed.tensor")
    return module is not None and isinstance(value, module.DTensor)


def check_ranks_agree(tensors: Mapping[str, Any], model_hash: str) -> None:
    """Fail on every rank unless all ranks that hold shards of `tensors` pass one `model_hash`."""
    meshes = dict.fromkeys(value.device_mesh for value in tensors.values() if is_sharded(value))
    hashes = {model_hash}
    for group in (group for mesh in meshes for group in mesh.get_all_groups()):
        gathered: list[Any] = [None] * group.size()
        sys.modules["torch.distributed"].all_gather_object(gathered, hashes, group)
        hashes = hashes.union(*gathered)
    if len(hashes) > 1:
        raise InvalidTensorError(
            f"the ranks of the sharded module load different models, {sorted(hashes)};"
            " expected all ranks to be in the same round"
        )


def find_quantized_names(tensors: Mapping[str, Any]) -> set[str]:
    """Return the names of quantized weights, and of the entries that describe their encoding."""
    roots = set()
    for name, value in tensors.items():
        prefix = name[: name.rfind(".") + 1]
        if ".quant_state.bitsandbytes__" in name:
            roots.add(name.partition(".quant_state.")[0])
        elif name == f"{prefix}SCB" and f"{prefix}weight_format" in tensors:
            roots |= {name, f"{prefix}weight", f"{prefix}weight_format"}
        elif type(value).__module__.startswith("torchao."):
            roots.add(name)
        elif "_packed_params" in name or getattr(value, "is_quantized", False) is True:
            layer = name.partition("_packed_params")[0] if "_packed_params" in name else prefix
            keys = ("_packed_params", "bias", "scale", "zero_point")
            roots |= {name, *(layer + key for key in keys)}
    return {name for name in tensors if roots and not roots.isdisjoint(list_ancestors(name))}


def list_ancestors(name: str) -> list[str]:
    """Return "a", "a.b" and "a.b.c" for "a.b.c"."""
    components = name.split(".")
    return [".".join(components[: index + 1]) for index in range(len(components))]
