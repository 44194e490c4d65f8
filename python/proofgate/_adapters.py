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


def find_adapter_aliases(module: Any, names: Iterable[str]) -> dict[str, str | None]:
    """Map the tensors of the active adapter to the names that they have if it is called "default".

    The tensors of other adapters map to None. The result is empty if several adapters are active.
    """
    if (peft_model := find_peft_model(module)) is None:
        return {}
    adapters = list(peft_model.peft_config)
    active = getattr(peft_model, "active_adapters", adapters) if len(adapters) > 1 else adapters
    active = active() if callable(active) else active
    if len(active) != 1:
        return {}
    # PEFT keeps a layer's adapters in a ModuleDict, a ParameterDict or a BufferDict.
    paths = {
        f"{path}.{adapter}": f"{path}.default" if adapter in active else None
        for path, layer in module.named_modules(remove_duplicate=False)
        if hasattr(type(layer), "keys") and set(layer.keys()) <= set(adapters)
        for adapter in adapters
    }
    aliases: dict[str, str | None] = {}
    for name in names:
        for path in filter(paths.__contains__, list_ancestors(name)):
            alias = paths[path]
            aliases[name] = alias and alias + name.removeprefix(path)
    return aliases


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
