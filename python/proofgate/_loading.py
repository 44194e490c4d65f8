"""Loads a model into a module, and records what `submit` must know about that module."""

import hashlib
import itertools
import logging
import sys
import weakref
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._base_statistics import reset_base_statistics
from proofgate._checkpoints import Conversion, find_conversion
from proofgate._constants import list_batch_norm_statistics
from proofgate._kept import LoadHistory, Origin, TreeHistory
from proofgate._keras import is_keras_model
from proofgate._matching import Matcher
from proofgate._names import format_names, matches_pattern
from proofgate._provenance import record_loaded_tensors
from proofgate._sources import Source, identify_memory, is_torch_module, read_source
from proofgate._storage import check_ranks_agree, is_sharded
from proofgate._targets import assign_arrays
from proofgate._tensors import get_narrow_dtype, is_float, read_array
from proofgate.errors import InvalidTensorError

_logger = logging.getLogger("proofgate")


@dataclass(frozen=True, eq=False)
class Load:
    """What one call of `load_into` has found in its module, and done to it."""

    index: int
    """The number of earlier loads in this process."""
    model_hash: str
    bank_key: str | None
    round_number: int | None
    """The round that trains the loaded `Model`, if there is one."""
    module_id: int
    tree: Any
    """The dict that was loaded, whose id no other may get while this load is known by it."""
    conversion: Conversion | None
    local_names: list[str]
    """The names of the module, after `conversion`."""
    matches: dict[str, str]
    """Only a module shows which of its adapters is active, and its `state_dict()` does not."""
    module_only_names: set[str]
    skipped_names: set[str]
    """The names in the model whose counterpart was left alone, so its difference is no update."""
    unloaded_names: set[str]
    """The names in the model that match `skip`, and that a larger module may have after all."""
    absent_names: set[str]
    """The names in the model that have no counterpart, or a quantized or offloaded one."""
    narrow_dtypes: dict[str, str]
    """The names in the model whose values were rounded to "BF16" or "F16"."""
    constant_names: set[str]
    """The names in the model whose counterpart may be state, even if their role is frozen."""
    is_trainable: bool
    later_loads: list["Load"] = field(default_factory=list)
    """The later loads into a submodule or a wrapper, if either of the two has skipped a name.
    Of those that repeat each other, only the last is listed."""

    def has_skipped_names(self) -> bool:
        return bool(self.skipped_names or self.unloaded_names)

    def repeats_load(self, other: "Load") -> bool:
        """Return whether both have found and done the same, whichever objects they have filled."""
        return all(
            value == vars(other)[name]
            for name, value in vars(self).items()
            if name not in ("index", "module_id", "tree", "conversion", "later_loads")
        )

    def is_tree_unreferenced(self) -> bool:
        """Return whether only this load refers to its dict. A dict allows no weak reference."""
        probe = replace(self, tree={})
        return self.tree is not None and sys.getrefcount(self.tree) <= sys.getrefcount(probe.tree)


@dataclass
class _ModuleState:
    reference: weakref.ref[Any]
    history: LoadHistory
    load: Load | None = None


_modules: dict[int, _ModuleState] = {}
"""The modules that have received a model and still exist, by their id."""
_trees: dict[Hashable, TreeHistory] = {}
_tree_loads: dict[str, dict[Hashable, Load]] = {}
"""The distinct loads into dicts or with `skip`, for the hashes of the last loaded models."""
_MAX_TREE_MODEL_COUNT = 8
_load_indices = itertools.count()
_reported_patterns: set[str] = set()
"""The patterns without a match that have had their warning."""


def load_model(
    matcher: Matcher,
    origin: Origin | None,
    module: Any,
    keep_statistics: bool,
    skip: Sequence[str],
    is_new_base: bool | None,
) -> Load:
    """Do what `Model.load_into` describes. The module is unchanged if it does not match."""
    own_source, model_hash = read_source(module), matcher.native.compute_hash()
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
    private = {it: name for it, name in matches.items() if name in matcher.private_names}
    skipped_tables = [
        name
        for name, kind in source.kinds.items()
        if kind == "table"
        and name not in loaded
        and (matches_pattern(name, skip) or name in matches)
    ]
    matcher.check_private_ties(source, loaded | private, skipped_tables)
    if own_source.has_adapter:
        if any(getattr(layer, "merged_adapters", None) for layer in module.modules()):
            raise InvalidTensorError(
                "the module has merged an adapter into its base, so it would ignore the loaded one;"
                " call unmerge_adapter() before load_into"
            )
        base_names = module_only - own_source.adapter_aliases.keys()
        base_names = {name for name in base_names if not matches_pattern(name, skip)}
        directory = Path(origin.bank.get_directory(), "base-statistics") if origin else None
        reset_base_statistics(
            module, own_source, base_names, keep_statistics, is_new_base, directory
        )

    native, is_tree = matcher.native, isinstance(module, Mapping)
    if is_tree:
        owner = origin.bank.get_key() if origin else model_hash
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
    if conversion:
        arrays = conversion.restore_arrays(own_source, arrays)
    assign_arrays(module, own_source, arrays)
    trained_names = (it for it, name in loaded.items() if matcher.get_role(name) == "trained")
    result = read_source(module) if is_tree else source  # A dict has new arrays.
    record_loaded_tensors(result, trained_names, model_hash)

    untrainable_names = matches.keys() & (source.quantized_names | source.offloaded.keys())
    dtypes = {name: get_narrow_dtype(source.tensors[each]) for each, name in loaded.items()}
    constants = list_batch_norm_statistics(matcher, matches) if is_tree else source.constant_names
    load = Load(
        next(_load_indices),
        model_hash,
        origin.bank.get_key() if origin else None,
        origin.ended_round + 1 if origin and origin.training_round else None,
        id(module),
        module if is_tree else None,
        conversion,
        list(source.tensors),
        matches,
        module_only,
        skipped_names=set(matches.values()) - set(loaded.values()) - matcher.private_names,
        unloaded_names={name for name in model_only if matches_pattern(name, skip)},
        absent_names=model_only | {matches[name] for name in untrainable_names},
        narrow_dtypes={name: dtype for name, dtype in dtypes.items() if dtype},
        constant_names={loaded[name] for name in constants & loaded.keys()},
        is_trainable=bool(own_source.parameter_names) or not own_source.frozen_names,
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
        state.load = load
        # Its weights can outlive the module, and what it has skipped must stay known.
        if load.has_skipped_names():
            _record_tree_load(replace(load, conversion=None))
    return load


def find_module_loads(weights: Any, source: Source, model_hash: str) -> list[Load]:
    """Return the loads of the model with `model_hash` into the modules that `weights` belong to.

    They belong to the module that they are, or to those with which they share the most tensors.
    Their remaining tensors can belong to further modules, as if each submodule was loaded alone.
    """
    modules = _list_loaded_modules(model_hash)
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


def list_bank_loads(bank_key: str | None, model_hash: str, own_loads: Sequence[Load]) -> list[Load]:
    """Return a bank's loads of the model with `model_hash`, through any `Model` object.

    The round after an abort has the same model. Its `own_loads` replace those of earlier rounds.
    """
    round_number = max((load.round_number or 0 for load in own_loads), default=0)
    loads = [state.load for state in list(_modules.values()) if state.load]
    records = _tree_loads.get(model_hash, {}).values()
    loads += [it for it in records if it.round_number is None or it.round_number >= round_number]
    return [load for load in loads if (load.bank_key, load.model_hash) == (bank_key, model_hash)]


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
    for earlier_load, other in _list_loaded_modules(load.model_hash).items():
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


def _list_loaded_modules(model_hash: str) -> dict[Load, Any]:
    return {
        state.load: module
        for state in list(_modules.values())
        if state.load and state.load.model_hash == model_hash
        if (module := state.reference()) is not None
    }


def _record_tree_load(load: Load) -> None:
    loads = _tree_loads[load.model_hash] = _tree_loads.pop(load.model_hash, {})
    skipped_names = frozenset(load.skipped_names | load.unloaded_names)
    loads[load.bank_key, frozenset(load.local_names), skipped_names] = replace(load, tree=None)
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
