"""PEFT models, whose tensor names contain the name of their adapter."""

import math
from collections.abc import Container, Iterable
from typing import Any

from proofgate._storage import list_ancestors
from proofgate.errors import InvalidTensorError

SCALING_PREFIX = "scaling:"


def find_peft_model(module: Any) -> Any:
    """Return the PEFT model in `module`, which can be a wrapper of it; None if there is none."""
    return next((each for each in module.modules() if getattr(each, "peft_config", None)), None)


def list_active_adapters(module: Any) -> frozenset[str]:
    if (peft_model := find_peft_model(module)) is None:
        return frozenset()
    if len(peft_model.peft_config) == 1:
        return frozenset(peft_model.peft_config)
    # After `inject_adapter_in_model`, only the layers have the attribute.
    values = (getattr(layer, "active_adapters", None) for layer in peft_model.modules())
    active = next(filter(None, values), peft_model.peft_config)
    return frozenset(active() if callable(active) else active)


def find_adapter_tensors(module: Any, names: Iterable[str]) -> dict[str, tuple[str, str]]:
    """Map each tensor of an adapter to that adapter, and to its name under "default"."""
    if (peft_model := find_peft_model(module)) is None:
        return {}
    # PEFT keeps a layer's adapters in a ModuleDict, a ParameterDict or a BufferDict.
    paths = {
        f"{path}.{adapter}": (adapter, f"{path}.default")
        for path, layer in module.named_modules(remove_duplicate=False)
        if hasattr(type(layer), "keys") and set(layer.keys()) <= set(peft_model.peft_config)
        for adapter in peft_model.peft_config
    }
    return {
        name: (paths[path][0], paths[path][1] + name.removeprefix(path))
        for name in names
        for path in filter(paths.__contains__, list_ancestors(name))
    }


def label_scalings(module: Any, names: Container[str]) -> dict[str, str]:
    """Map each tensor of an adapter to the factor on its output, which `lora_alpha` sets."""
    return {
        name: f"{SCALING_PREFIX}{factor}"
        for path, layer in module.named_modules(remove_duplicate=False)
        if isinstance(getattr(layer, "scaling", None), dict)
        for adapter, factor in layer.scaling.items()
        if isinstance(factor, int | float)
        for attribute in getattr(layer, "adapter_layer_names", ())
        for suffix in ("", ".weight")
        if (name := f"{path}.{attribute}.{adapter}{suffix}") in names
    }


def check_scaling(name: str, local_label: str, label: str) -> None:
    if local_label.startswith(SCALING_PREFIX) and label.startswith(SCALING_PREFIX):
        factor, expected = (float(it.removeprefix(SCALING_PREFIX)) for it in (local_label, label))
        if not math.isclose(factor, expected, rel_tol=1e-3):
            raise InvalidTensorError(
                f'the adapter of tensor "{name}" has the scaling {factor}, expected {expected};'
                " create it with the lora_alpha and use_rslora of the initial model"
            )
