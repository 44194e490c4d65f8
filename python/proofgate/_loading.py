"""Loads a model into a module, and records what `submit` must know about that module."""

import weakref
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from proofgate._checkpoints import Conversion, find_conversion
from proofgate._kept import LoadHistory, Origin, TreeHistory
from proofgate._matching import Matcher
from proofgate._names import matches_pattern
from proofgate._ranks import start_agreement
from proofgate._sources import Source, identify_memory, read_source
from proofgate._storage import check_ranks_agree, is_sharded
from proofgate._targets import assign_arrays
from proofgate._tensors import get_narrow_dtype, is_float, read_array
from proofgate.errors import InvalidTensorError


@dataclass(frozen=True, eq=False)
class Load:
    """What one call of `load_into` has found in its module, and done to it."""

    model_hash: str
    module_id: int
    conversion: Conversion | None
    local_names: list[str]
    """The names of the module, after `conversion`."""
    matches: dict[str, str]
    """Only a module shows which of its adapters is active, and its `state_dict()` does not."""
    module_only_names: set[str]
    skipped_names: set[str]
    """The names in the model whose counterpart was left alone, so its difference is no update."""
    absent_names: set[str]
    """The names in the model that have no counterpart, or a quantized or offloaded one."""
    narrow_dtypes: dict[str, str]
    """The names in the model whose values were rounded to "BF16" or "F16"."""
    is_trainable: bool


@dataclass
class _ModuleState:
    reference: weakref.ref[Any]
    history: LoadHistory
    load: Load | None = None


_modules: dict[int, _ModuleState] = {}
"""The modules that have received a model and still exist, by their id."""
_trees: dict[Hashable, TreeHistory] = {}


def load_model(
    matcher: Matcher, origin: Origin | None, module: Any, keep_statistics: bool, skip: Sequence[str]
) -> Load:
    """Do what `Model.load_into` describes. The module is unchanged if it does not match."""
    own_source, model_hash = read_source(module), matcher.native.compute_hash()
    has_shards = any(map(is_sharded, own_source.tensors.values()))
    if has_shards:
        check_ranks_agree(own_source.tensors, model_hash)
    source, conversion = own_source, None
    try:
        matches = matcher.match_source(source, skip)
        module_only, model_only = matcher.list_unmatched_names(module, source, matches, skip)
    except InvalidTensorError:
        if (conversion := find_conversion(module, matcher.names)) is None:
            raise
    if conversion:
        source = conversion.convert_source(own_source)
        matches = matcher.match_source(source, skip)
        module_only, model_only = matcher.list_unmatched_names(module, source, matches, skip)
    loaded = {
        local_name: name
        for local_name, name in matches.items()
        if not (matches_pattern(name, skip) or matches_pattern(local_name, skip))
    }
    for local_name, name in loaded.items():
        matcher.check_loadable(name, source, local_name)
    matcher.check_ties(source, loaded)

    history = _get_history(matcher, origin, module, source, loaded)
    kept_names = history.select_kept_names(matcher.native, origin, keep_statistics)
    # A dict may be another one than before, so only its counters stay without being asked for.
    if isinstance(module, Mapping) and not keep_statistics:
        kept_names = {name for name in kept_names if not is_float(matcher.copy_array(name))}
    arrays = {
        local_name: matcher.copy_array(name)
        for local_name, name in loaded.items()
        if local_name not in source.quantized_names
        and not (name in kept_names and _is_finite(source, local_name))
    }
    if conversion:
        arrays = conversion.restore_arrays(own_source, arrays)
    assign_arrays(module, own_source, arrays)
    history.record_load(matcher.native, origin, loaded.values())

    untrainable_names = matches.keys() & (source.quantized_names | source.offloaded.keys())
    dtypes = {name: get_narrow_dtype(source.tensors[each]) for each, name in loaded.items()}
    load = Load(
        model_hash,
        id(module),
        conversion,
        list(source.tensors),
        matches,
        module_only,
        skipped_names=set(matches.values()) - set(loaded.values()),
        absent_names=model_only | {matches[name] for name in untrainable_names},
        narrow_dtypes={name: dtype for name, dtype in dtypes.items() if dtype},
        is_trainable=bool(own_source.parameter_names) or not own_source.frozen_names,
    )
    if not isinstance(module, Mapping):
        _modules[id(module)].load = load
    if has_shards and origin and origin.training_round:
        start_agreement(origin.training_round)
    return load


def find_module_loads(weights: Any, source: Source, model_hash: str) -> list[Load]:
    """Return the loads of the model with `model_hash` into the module that `weights` belong to.

    They belong to the module that they are, or to those with which they share the most tensors.
    """
    modules = {
        state.load: module
        for state in list(_modules.values())
        if state.load and state.load.model_hash == model_hash
        if (module := state.reference()) is not None
    }
    if loads := [load for load, module in modules.items() if module is weights]:
        return loads
    identities = set(filter(None, map(identify_memory, source.tensors.values())))
    counts = {
        load: sum(identify_memory(each) in identities for each in module.parameters())
        for load, module in modules.items()
        if identities and hasattr(module, "parameters")
    }
    return [load for load, count in counts.items() if count == max(counts.values()) > 0]


def _get_history(
    matcher: Matcher,
    origin: Origin | None,
    module: Any,
    source: Source,
    loaded: Mapping[str, str],
) -> LoadHistory:
    if not isinstance(module, Mapping):
        if (key := id(module)) not in _modules:
            reference = weakref.ref(module, lambda _: _modules.pop(key, None))
            _modules[key] = _ModuleState(reference, LoadHistory())
        return _modules[key].history

    def read_statistics() -> bytes:
        names = (
            each for each in loaded if matcher.get_role(loaded[each]) in ("local", "statistic")
        )
        return b"".join(read_array(name, source.tensors[name]).tobytes() for name in sorted(names))

    owner = origin.bank_key if origin else matcher.native.compute_hash()
    tree = _trees.setdefault((owner, frozenset(source.tensors)), TreeHistory())
    return tree.get_history(read_statistics)


def _is_finite(source: Source, name: str) -> bool:
    return bool(np.isfinite(read_array(name, source.read_value(name))).all())
