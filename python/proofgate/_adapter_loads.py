"""Selects the load that `submit` means if a module has several PEFT adapters."""

from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence

from proofgate._adapters import list_active_adapters
from proofgate._constants import differs_from_model
from proofgate._load import Load
from proofgate._loading import list_other_task_adapters
from proofgate._matching import Matcher
from proofgate._names import format_names
from proofgate._sources import Source, identify_memory, read_source
from proofgate.errors import InvalidTensorError


def identify_adapters(loads: Sequence[Load], source: Source) -> Mapping[str, str]:
    """Map each name of `source` to its adapter, as far as a module, memory or the names show it."""
    if source.has_adapter:
        return source.adapter_names
    adapters: dict[Hashable, str] = {}
    for load in (it for it in loads if it.adapters):
        if set(load.local_names) == source.tensors.keys():
            return load.adapter_names
        if (module := load.get_module()) is not None:
            own = read_source(module)
            adapters |= {identify_memory(own.tensors[k]): it for k, it in own.adapter_names.items()}
    adapters.pop(None, None)
    identities = ((name, identify_memory(it)) for name, it in source.tensors.items() if adapters)
    return {name: adapters[identity] for name, identity in identities if identity in adapters}


def select_adapter_loads(
    matcher: Matcher, loads: Sequence[Load], source: Source, adapter_names: Mapping[str, str]
) -> list[Load]:
    """Return `loads` without those of the other adapters in `source`. Fail if that is unclear."""
    present = set(adapter_names.values())
    if len(present) == 1:
        return [it for it in loads if not it.adapters or it.adapters & present] or list(loads)
    candidates = sorted((it for it in loads if it.adapters & present), key=lambda it: it.index)
    if not candidates:
        return list(loads)
    loaded, last = {load.adapters for load in candidates}, candidates[-1]
    if len(loaded) > 1 and not source.has_adapter:
        raise InvalidTensorError(
            f"load_into has loaded the adapters {_format_adapters(loaded)}, and the weights have"
            " all of them; pass the module, or get_peft_model_state_dict with an adapter_name"
        )
    active, module = source.active_adapters, last.get_module()
    if not source.has_adapter:
        active = last.adapters if module is None else list_active_adapters(module)
    selected = [load for load in candidates if load.adapters & active]
    if not selected:
        if len(loaded) == 1 and active <= list_other_task_adapters(last):
            return list(loads)
        raise _create_unloaded_error(active, loaded)
    others = [load for load in candidates if load not in selected]
    trained = {load.adapters for load in others if _is_trained(matcher, load, source)}
    if trained and not (last in selected and _is_trained(matcher, last, source)):
        raise InvalidTensorError(
            f"the adapter {_format_adapters([active])} is active, but {_format_adapters(trained)}"
            " was also loaded from this model and trained; load the adapter that you submit last,"
            " and activate it, or pass get_peft_model_state_dict with its adapter_name"
        )
    return [load for load in loads if load not in others]


def check_adapters_loaded(
    loads: Sequence[Load],
    is_linked: bool,
    adapter_names: Mapping[str, str],
    local_names: Iterable[str],
) -> None:
    """Fail if one of the tensors `local_names` belongs to another adapter of a loaded module."""
    sent = {adapter_names[name] for name in local_names if name in adapter_names}
    if not is_linked:  # The weights can be those of a module that no load has filled.
        loads = [load for load in loads if not sent.isdisjoint(load.adapter_names.values())]
    loaded = {load.adapters for load in loads if load.adapters}
    if loaded and (unloaded := sent.difference(*loaded)):
        raise _create_unloaded_error(unloaded, loaded)


def _is_trained(matcher: Matcher, load: Load, source: Source) -> bool:
    module = load.get_module()
    if set(load.local_names) != source.tensors.keys():
        if module is None:
            return True
        source = read_source(module)
    return any(
        differs_from_model(matcher, name, source.read_value(local_name))
        for local_name, name in load.matches.items()
        if local_name in load.adapter_names
        and name not in load.skipped_names
        and matcher.get_role(name) == "trained"
    )


def _create_unloaded_error(
    adapters: Collection[str], loaded: Iterable[frozenset[str]]
) -> InvalidTensorError:
    return InvalidTensorError(
        f"the weights select the adapter {format_names(sorted(adapters))}, but load_into has loaded"
        f" this model into {_format_adapters(loaded)}; call set_adapter for the shared adapter"
        " before both load_into and submit"
    )


def _format_adapters(groups: Iterable[frozenset[str]]) -> str:
    return format_names(sorted({adapter for group in groups for adapter in group}))
