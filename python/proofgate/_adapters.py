"""PEFT models, whose tensor names contain the name of their adapter."""

from collections.abc import Iterable
from typing import Any

from proofgate._storage import list_ancestors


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
