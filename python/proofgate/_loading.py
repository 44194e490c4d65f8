"""Loads a model into a module, and records what `submit` must know about that module."""

import hashlib
import logging
import weakref
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._base_fingerprints import check_base
from proofgate._base_statistics import reset_base_statistics
from proofgate._checkpoints import find_conversion
from proofgate._constants import list_batch_norm_statistics
from proofgate._kept import LoadHistory, Origin, TreeHistory
from proofgate._keras import is_keras_model
from proofgate._load import Load, load_indices
from proofgate._matching import Matcher
from proofgate._memory import check_no_overlap, find_overlap
from proofgate._names import format_names, matches_pattern
from proofgate._provenance import get_task_key, is_other_task, record_assignments
from proofgate._roles import check_not_local_elsewhere, record_local_roles
from proofgate._sources import Source, identify_memory, is_torch_module, read_source
from proofgate._storage import check_ranks_agree, is_sharded
from proofgate._targets import assign_arrays
from proofgate._tensors import get_narrow_dtype, is_float, read_array
from proofgate.errors import InvalidTensorError

_logger = logging.getLogger("proofgate")


@dataclass
class _ModuleState:
    reference: weakref.ref[Any]
    history: LoadHistory
    loads: dict[Hashable, Load] = field(default_factory=dict)
    """The last one for each task and adapter."""
    base: Mapping[str, str] | None = None
    """The fingerprints with which its PEFT base was last compared."""


_modules: dict[int, _ModuleState] = {}
"""The modules that have received a model and still exist, by their id."""
_trees: dict[Hashable, TreeHistory] = {}
_tree_loads: dict[str, dict[Hashable, Load]] = {}
"""The distinct loads into dicts or with `skip`, for the hashes of the last loaded models."""
_MAX_TREE_MODEL_COUNT = 8
_reported_patterns: set[str] = set()
"""The patterns without a match that have had their warning."""


def load_model(
    matcher: Matcher,
    origin: Origin | None,
    directory: str | None,
    module: Any,
    keep_statistics: bool,
    skip: Sequence[str],
    is_new_base: bool | None,
) -> Load:
    """Do what `Model.load_into` describes. The module is unchanged if it does not match."""
    own_source, model_hash = read_source(module), matcher.native.compute_hash()
    bank_key = origin.bank.get_key() if origin else None
    if any(map(is_sharded, own_source.tensors.values())):
        check_ranks_agree(own_source.tensors, model_hash)
    source, conversion, own_skip = own_source, None, skip
    try:
        matches = matcher.match_source(source, skip)
        module_only, model_only = matcher.list_unmatched_names(module, source, matches, skip)
    except InvalidTensorError:
        if (conversion := find_conversion(module, matcher.names)) is None:
            raise
    if conversion:
        source = conversion.convert_source(own_source)
        skip = [*skip, *conversion.list_skipped_names(own_source, skip)]
        matches = matcher.match_source(source, skip)
        module_only, model_only = matcher.list_unmatched_names(module, source, matches, skip)
    unwrapped_names = [*conversion.saved_names, *conversion.shapes] if conversion else []
    check_patterns(own_skip, [*matcher.names, *unwrapped_names, *own_source.tensors])
    loaded = {
        local_name: name
        for local_name, name in matches.items()
        if not (matches_pattern(name, skip) or matches_pattern(local_name, skip))
        and name not in matcher.private_names
    }
    for local_name, name in loaded.items():
        matcher.check_loadable(name, source, local_name)
    matcher.check_ties(source, loaded)
    local_names = [it for it, name in matches.items() if name in matcher.private_names]
    private_names = _list_private_names(source, matches, loaded, skip)
    check_no_overlap(source, private_names, loaded)
    check_not_local_elsewhere(bank_key, source, loaded)
    if own_source.has_adapter:
        if any(getattr(layer, "merged_adapters", None) for layer in module.modules()):
            raise InvalidTensorError(
                "the module has merged an adapter into its base, so it would ignore the loaded one;"
                " call unmerge_adapter() before load_into"
            )
        base_names = module_only - own_source.adapter_aliases.keys()
        base_names = {name for name in base_names if not matches_pattern(name, skip)}
        fingerprints = matcher.native.get_base_fingerprints()
        if id(module) in _modules and not is_new_base and _modules[id(module)].base == fingerprints:
            fingerprints = {}  # Merging an adapter in every round rounds the base ever further.
        check_base(fingerprints, own_source, base_names & own_source.frozen_names)
        reset_base_statistics(
            module,
            own_source,
            base_names,
            matcher.native.get_base_fingerprints(),
            keep_statistics,
            is_new_base,
            directory,
            bool(origin),
            bool(origin and origin.training_round),
        )
        _get_module_state(module).base = matcher.native.get_base_fingerprints()

    native, is_tree = matcher.native, isinstance(module, Mapping)
    if is_tree:
        owner = bank_key or model_hash
        tree_history = _trees.setdefault((owner, frozenset(source.tensors)), TreeHistory())
        statistics = _digest_statistics(matcher, source, loaded)
        kept_names = tree_history.select_kept_names(native, origin, keep_statistics, statistics)
        own_values = _read_excluded_statistics(matcher, source, loaded)
        kept_names -= tree_history.list_untrained_names(native, own_values)
    else:
        state = _get_module_state(module)
        kept_names = state.history.select_kept_names(native, origin, keep_statistics)
        # A parameter can have the name of a statistic, but the optimizer's changes must not stay.
        kept_names -= {
            name
            for local_name, name in loaded.items()
            if local_name in source.parameter_names and matcher.get_role(name) == "local"
        }
    arrays = {
        local_name: matcher.copy_array(name)
        for local_name, name in loaded.items()
        if local_name not in source.quantized_names
        and not (name in kept_names and _is_finite(source, local_name))
    }
    own_arrays = conversion.restore_arrays(own_source, arrays) if conversion else arrays
    assign_arrays(module, own_source, own_arrays)
    result = read_source(module) if is_tree else source  # A dict has new arrays.
    record_assignments(matcher, bank_key, result, loaded, arrays)
    record_local_roles(bank_key, result, local_names, loaded)

    untrainable_names = matches.keys() & (source.quantized_names | source.offloaded.keys())
    dtypes = {name: get_narrow_dtype(source.tensors[each]) for each, name in loaded.items()}
    constants = list_batch_norm_statistics(matcher, matches) if is_tree else source.constant_names
    load = Load(
        next(load_indices),
        model_hash,
        bank_key,
        round_number=origin.ended_round + 1 if origin and origin.training_round else None,
        module_id=id(module),
        module=None if is_tree else weakref.ref(module),
        tree=module if is_tree else None,
        conversion=conversion,
        local_names=list(source.tensors),
        matches=matches,
        adapter_names=source.adapter_names,
        adapters=frozenset(source.adapter_names[it] for it in loaded if it in source.adapter_names),
        module_only_names=frozenset(module_only),
        private_names=frozenset(private_names) - frozenset(matches),
        skipped_names=frozenset(matches.values()) - set(loaded.values()) - matcher.private_names,
        unloaded_names=frozenset(name for name in model_only if matches_pattern(name, skip)),
        absent_names=frozenset(model_only | {matches[name] for name in untrainable_names}),
        narrow_dtypes={name: dtype for name, dtype in dtypes.items() if dtype},
        constant_names=frozenset(loaded[name] for name in constants & loaded.keys()),
        is_trainable=bool(own_source.parameter_names) or not own_source.frozen_names,
        is_tree=is_tree,
    )
    _record_later_load(load, module)
    if is_tree:
        for values in (own_values, _read_excluded_statistics(matcher, result, loaded)):
            tree_history.record_untrained_values(
                {it: values[it] for it in values.keys() - kept_names}
            )
        kept = _digest_statistics(matcher, result, loaded) if keep_statistics else None
        tree_history.record_load(native, loaded.values(), kept)
        _record_tree_load(load)
    else:
        state.history.record_load(native, origin, loaded.values())
        state.loads[get_task_key(bank_key), load.adapters] = load
        # Its weights can outlive the module, and what it has skipped must stay known.
        if load.has_skipped_names():
            _record_tree_load(replace(load, conversion=None))
    return load


def find_module_loads(
    weights: Any, source: Source, bank_key: str | None, model_hash: str
) -> list[Load]:
    """Return the loads of the model with `model_hash` into the modules that `weights` belong to.

    They belong to the module that they are, or to those with which they share the most tensors.
    Their remaining tensors can belong to further modules, as if each submodule was loaded alone.
    """
    modules = _list_loaded_modules(bank_key, model_hash)
    if loads := [load for load, module in modules.items() if module is weights]:
        return loads
    identities = set(filter(None, map(identify_memory, source.tensors.values())))
    shared = {
        load: identities.intersection(map(identify_memory, module.parameters()))
        for load, module in modules.items()
        if identities and hasattr(module, "parameters")
    }
    while max_count := max(map(len, shared.values()), default=0):
        loads += [load for load, each in shared.items() if len(each) == max_count]
        covered = set().union(*(shared[load] for load in loads))
        shared = {load: each - covered for load, each in shared.items()}
    return loads


def list_bank_loads(bank_key: str | None, model_hash: str, round_number: int) -> list[Load]:
    """Return a bank's loads of the model with `model_hash`, through any `Model` or `Reader`.

    The round after an abort has the same model. Loads for `round_number` replace earlier ones.
    """
    loads = [load for state in list(_modules.values()) for load in list(state.loads.values())]
    records = _tree_loads.get(model_hash, {}).values()
    loads += [it for it in records if it.round_number is None or it.round_number >= round_number]
    return [it for it in loads if it.model_hash == model_hash and it.bank_key in (bank_key, None)]


def list_other_task_adapters(load: Load) -> set[str]:
    """Return the adapters that other tasks have loaded into the module of `load`."""
    state = _modules.get(load.module_id) if load.get_module() is not None else None
    loads = list(state.loads.values()) if state else []
    others = (it for it in loads if is_other_task(it.bank_key, load.bank_key))
    return {adapter for other in others for adapter in other.adapters}


def check_patterns(skip: Sequence[str], names: Sequence[str]) -> None:
    """Fail if `skip` has no effect. Banks with different modules can share a list of patterns."""
    unmatched = [it for it in skip if not any(matches_pattern(name, [it]) for name in names)]
    message = "skip has %s, which matches no whole name in the model or the module, such as %s"
    if skip and len(unmatched) == len(skip):
        raise InvalidTensorError(message % (format_names(unmatched), format_names(names[-1:])))
    for pattern in sorted(set(unmatched) - _reported_patterns):
        _logger.warning(message, format_names([pattern]), format_names(names[-1:]))
        _reported_patterns.add(pattern)


def _record_later_load(load: Load, module: Any) -> None:
    for earlier_load, other in _list_loaded_modules(load.bank_key, load.model_hash).items():
        if other is module or not (load.has_skipped_names() or earlier_load.has_skipped_names()):
            continue
        identities = _identify_tensors(module), _identify_tensors(other)
        if (shared := identities[0] & identities[1]) and shared in identities:
            later_loads = earlier_load.later_loads
            later_loads[:] = [each for each in later_loads if not load.repeats_load(each)]
            later_loads.append(replace(load, tree=None, conversion=None, later_loads=[]))


def _identify_tensors(module: Any) -> set[Hashable]:
    if is_keras_model(module):
        return set(map(id, module.weights))
    if is_torch_module(module):
        tensors = [tensor for _, tensor in (*module.named_parameters(), *module.named_buffers())]
        return set(filter(None, map(identify_memory, tensors)))
    return set(filter(None, map(identify_memory, read_source(module).tensors.values())))


def _list_loaded_modules(bank_key: str | None, model_hash: str) -> dict[Load, Any]:
    """Return the last load of this task and model into each adapter of each module."""
    loads = [load for state in list(_modules.values()) for load in list(state.loads.values())]
    last_loads = {
        (load.module_id, load.adapters): load
        for load in sorted(loads, key=lambda load: load.index)
        if load.model_hash == model_hash and not is_other_task(load.bank_key, bank_key)
    }
    return {it: module for it in last_loads.values() if (module := it.get_module()) is not None}


def _list_private_names(
    source: Source, matches: Mapping[str, str], loaded: Mapping[str, str], skip: Sequence[str]
) -> list[str]:
    """Return the names in `source` that are local or skipped.

    That excepts an output layer that the model lacks, and whose weight is one of its tables.
    """
    tables = [name for name in loaded if source.kinds.get(name) == "table"]
    return [
        name
        for name in source.tensors
        if name not in loaded
        and (name in matches or matches_pattern(name, skip))
        and (
            name in matches
            or source.kinds.get(name) != "dense"
            or not find_overlap(source, [name], tables)
        )
    ]


def _record_tree_load(load: Load) -> None:
    loads = _tree_loads[load.model_hash] = _tree_loads.pop(load.model_hash, {})
    skipped_names = load.skipped_names | load.unloaded_names
    key = load.bank_key, frozenset(load.local_names), skipped_names, load.adapters
    loads[key] = replace(load, tree=None)
    if len(_tree_loads) > _MAX_TREE_MODEL_COUNT:
        del _tree_loads[next(iter(_tree_loads))]


def _get_module_state(module: Any) -> _ModuleState:
    if (key := id(module)) not in _modules:
        reference = weakref.ref(module, lambda _: _modules.pop(key, None))
        _modules[key] = _ModuleState(reference, LoadHistory())
    return _modules[key]


def _digest_statistics(matcher: Matcher, source: Source, loaded: Mapping[str, str]) -> bytes:
    digest = hashlib.sha256()
    for name in sorted(loaded):
        if matcher.get_role(loaded[name]) in ("local", "statistic"):
            digest.update(read_array(name, source.tensors[name]).tobytes())
    return digest.digest()


def _read_excluded_statistics(
    matcher: Matcher, source: Source, loaded: Mapping[str, str]
) -> dict[str, NDArray[Any]]:
    """Return copies of their values in `source`, by their names in the model."""
    return {
        name: np.array(read_array(local_name, source.tensors[local_name]))
        for local_name, name in loaded.items()
        if matcher.get_role(name) == "local" and is_float(matcher.copy_array(name))
    }


def _is_finite(source: Source, name: str) -> bool:
    return bool(np.isfinite(read_array(name, source.read_value(name))).all())
