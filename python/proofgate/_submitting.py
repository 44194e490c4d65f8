"""Selects from a bank's weights what it has trained, under the names of the model."""

import logging
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from proofgate._adapter_loads import check_adapters_loaded, identify_adapters, select_adapter_loads
from proofgate._constants import check_constants, list_infinite_vectors
from proofgate._keras import is_keras_model
from proofgate._load import Load
from proofgate._loading import find_module_loads, list_bank_loads
from proofgate._matching import Matcher, is_counter, list_tied_names
from proofgate._names import format_names, match_names
from proofgate._outgoing import select_shared_tensors
from proofgate._precision import remove_start_rounding, restore_training_dtypes
from proofgate._provenance import check_assignments, has_exported_values, has_read_model
from proofgate._roles import check_not_local_elsewhere
from proofgate._sources import Source, is_torch_module, list_positions, read_source
from proofgate._storage import is_meta_tensor
from proofgate._tensors import EncodedTensor, Weights, encode_tensors, get_narrow_dtype
from proofgate.errors import InvalidTensorError

_logger = logging.getLogger("proofgate")


@dataclass(frozen=True)
class _Resolution:
    """What the submitted weights are."""

    source: Source
    loads: Sequence[Load]
    """The loads that have preceded their training."""
    is_linked: bool
    """Whether identity or memory shows that, and not only the names."""
    matches: dict[str, str]
    skipped_names: set[str]


def encode_trained(
    matcher: Matcher,
    bank_key: str | None,
    own_loads: Sequence[Load],
    read_saved_loads: Callable[[], Sequence[Load]],
    weights: Weights,
    dtype_name: str | None,
) -> list[EncodedTensor]:
    """Encode `weights` for a submission.

    `own_loads` were made through the round's `Model`, and the saved loads by other processes.
    """
    resolution = _resolve_weights(matcher, bank_key, own_loads, read_saved_loads, weights)
    source, loads = resolution.source, resolution.loads
    matches, skipped_names = resolution.matches, resolution.skipped_names
    _check_provenance(matcher, bank_key, resolution)
    ignored_names, own_names = source.quantized_names | list_tied_names(source, matches), set()
    ignored_names |= {name for name, alias in source.adapter_aliases.items() if alias is None}
    for load in loads:
        # The weights can be those of a wrapper of the loaded module, or the other way round.
        names = match_names(source.tensors, dict.fromkeys(load.local_names))
        ignored_names |= {it for it, name in names.items() if name in load.module_only_names}
        own_names |= {it for it, name in names.items() if name in load.private_names}
    are_ties_known = is_torch_module(weights) or is_keras_model(weights)
    are_ties_known |= any(not load.is_tree for load in loads)
    for load in () if resolution.is_linked else loads:
        _check_later_ties(matcher, load)
    tensors = select_shared_tensors(
        matcher, source, matches, skipped_names, sorted(own_names), are_ties_known
    )
    absent_names = {name for load in loads for name in load.absent_names}
    for local_name, value in source.tensors.items():
        if (name := matches.get(local_name)) is None:
            if not (local_name in ignored_names or is_counter(local_name)):
                tensors[local_name] = value
        elif name in absent_names and (
            is_meta_tensor(value) or local_name in source.quantized_names
        ):
            tensors.pop(name, None)
    submitted_sources = set(map(matcher.get_tie_source, tensors))
    unchanged_names = set()  # They have the model's exact values, whatever dtype was loaded.
    for name in sorted(skipped_names | absent_names):
        is_submitted = matcher.get_tie_source(name) in submitted_sources
        if matcher.get_role(name) != "frozen" and not is_submitted:
            first_name = matcher.duplicates.get(name)
            is_trained = first_name in tensors and first_name not in unchanged_names
            if is_trained and name not in skipped_names:
                tensors[name] = tensors[first_name or name]
            else:
                tensors[name] = matcher.copy_array(name)
                unchanged_names.add(name)
    omitted_names = sorted(matcher.names.keys() - tensors)
    if statistics := [name for name in omitted_names if matcher.get_role(name) == "statistic"]:
        _logger.warning(
            "the running statistics %s were not submitted, and count as unchanged",
            format_names(statistics),
        )
    constant_names = {matches[name] for name in source.constant_names & matches.keys()}
    constant_names.update(*(load.constant_names for load in loads))
    constant_names |= list_infinite_vectors(matcher, source, matches)
    if not loads and list(source.tensors) == list_positions(len(source.tensors)):
        constant_names = set(matches.values())  # Bare arrays do not show which of them are state.
    check_constants(matcher, source, matches, constant_names - skipped_names)
    # An unknown name may be tied to a frozen tensor, which only their values can show.
    if tensors.keys() <= matcher.names.keys():
        tensors = {
            name: value for name, value in tensors.items() if not _is_ignored(matcher, name, value)
        }
    loaded_dtypes = _find_loaded_dtypes(loads)
    encoded = restore_training_dtypes(
        encode_tensors(tensors),
        lambda name: matcher.copy_array(name) if name in matcher.names else None,
        loaded_dtypes,
        dtype_name,
    )
    trained_names = {name for name in matcher.names if matcher.get_role(name) == "trained"}
    trained_names -= unchanged_names
    return remove_start_rounding(
        encoded,
        lambda name: matcher.copy_array(name) if name in trained_names else None,
        loaded_dtypes,
        dtype_name,
        bool(loaded_dtypes) and _may_be_exact(matcher, resolution),
    )


def _resolve_weights(
    matcher: Matcher,
    bank_key: str | None,
    own_loads: Sequence[Load],
    read_saved_loads: Callable[[], Sequence[Load]],
    weights: Weights,
) -> _Resolution:
    """Find the loads and the names of `weights`. Fail if they have two interpretations."""
    source = read_source(weights, matcher.names)
    model_hash = matcher.native.compute_hash()
    module_loads = [load for load in own_loads if load.tree is weights]
    module_loads = module_loads or find_module_loads(weights, source, bank_key, model_hash)
    saved_loads = [] if module_loads else read_saved_loads()
    round_number = max((load.round_number or 0 for load in own_loads), default=0)
    if is_read := has_read_model(model_hash):
        # This process may have trained without those loads. One of no round is for scoring, then.
        saved_loads = [it for it in saved_loads if (it.round_number or 0) >= max(round_number, 1)]
    all_loads = module_loads or _select_loads(own_loads if is_read else saved_loads, source)
    adapter_names = identify_adapters(all_loads, source)
    loads = select_adapter_loads(matcher, all_loads, source, adapter_names)
    if conversion := next(filter(None, (load.conversion for load in loads)), None):
        source = conversion.convert_source(source)
    matches = _find_matches(matcher, loads, source)
    skipped_names = {name for load in loads for name in load.skipped_names}
    submitted_names = set(matches.values())
    if module_loads:
        skipped_names |= _list_unloaded_names(loads)
        last_index = max(load.index for load in loads)
        others = [it for load in loads for it in load.later_loads if it.index > last_index]
        unclear_names = _list_unloaded_names(others)
        _check_skipped_names(matcher, others, skipped_names & submitted_names, True)
    else:
        # Nothing links the weights to a submodule, or to a load under other names or through
        # another `Model`. A recorded load into a dict is a copy with the same `index`.
        indices = {load.index for load in all_loads}
        bank_loads = [*list_bank_loads(bank_key, model_hash, round_number), *saved_loads]
        # Unless a round has loaded a trainable module, its frozen one may have been unfrozen.
        has_trainable = any(it.is_trainable and it.round_number for it in [*loads, *bank_loads])
        others = [
            load
            for load in bank_loads
            if load.index not in indices
            and (load.is_trainable or (load.round_number and not has_trainable))
        ]
        unclear_names = _list_unloaded_names(loads) | _list_unloaded_names([*loads, *others])
    unclear_names.update(*(load.skipped_names for load in others))
    _check_skipped_names(matcher, [], (unclear_names & submitted_names) - skipped_names, False)
    # What was skipped for a frozen reference says nothing about the weights of another module.
    is_trained_module_known = bool(module_loads) or all(load.is_trainable for load in loads)
    _check_skipped_names(matcher, loads, skipped_names & submitted_names, is_trained_module_known)
    sent_names = (it for it, name in matches.items() if name not in skipped_names)
    check_adapters_loaded(loads, bool(module_loads), adapter_names, sent_names)
    return _Resolution(source, loads, bool(module_loads), matches, skipped_names)


def _check_provenance(matcher: Matcher, bank_key: str | None, resolution: _Resolution) -> None:
    """Fail if a later load has changed the weights, or the frozen layers that they omit."""
    withheld_names = resolution.skipped_names | matcher.private_names
    shared = {it: name for it, name in resolution.matches.items() if name not in withheld_names}
    check_assignments(matcher, bank_key, resolution.source, shared.items())
    check_not_local_elsewhere(bank_key, resolution.source, shared)
    omitted_names = matcher.names.keys() - resolution.matches.values() - withheld_names
    for load in resolution.loads if resolution.is_linked and omitted_names else ():
        if (module := load.get_module()) is not None:
            source = read_source(module)
            pairs = load.matches.items()
            omitted = [it for it in pairs if it[1] in omitted_names and it[0] in source.tensors]
            check_assignments(matcher, bank_key, source, omitted)


def _check_later_ties(matcher: Matcher, load: Load) -> None:
    """Fail if the module has tied a private tensor since `load`, which its copies do not show."""
    has_private = load.skipped_names or load.private_names or matcher.private_names
    if has_private and is_torch_module(module := load.get_module()):
        source = read_source(module)
        matches = {it: name for it, name in load.matches.items() if it in source.tensors}
        own_names = sorted(load.private_names & source.tensors.keys())
        select_shared_tensors(matcher, source, matches, load.skipped_names, own_names, True)


def _may_be_exact(matcher: Matcher, resolution: _Resolution) -> bool:
    """Return whether the weights can have other initial values than those of their 16-bit loads."""
    modules = [load.get_module() for load in resolution.loads]
    if all(module is not None for module in modules):
        tensors = (it for module in modules for it in read_source(module).tensors.values())
        if resolution.is_linked or not any(map(get_narrow_dtype, tensors)):
            return False
    model_hash = matcher.native.compute_hash()
    return has_exported_values(model_hash) or not has_read_model(model_hash)


def _find_loaded_dtypes(loads: Sequence[Load]) -> Mapping[str, str]:
    """Return the 16-bit dtype of each name on which all loads of that name agree."""
    dtypes = {name: it for load in loads for name, it in load.narrow_dtypes.items()}
    for load in loads:
        for name in load.matches.values():
            if dtypes.get(name) != load.narrow_dtypes.get(name):
                dtypes.pop(name, None)
    return dtypes


def _select_loads(own_loads: Sequence[Load], source: Source) -> list[Load]:
    """Return the loads that may have preceded the training of a copy, as on another device."""
    loads = [load for load in own_loads if load.is_trainable] or list(own_loads)
    if not any(set(load.local_names) == source.tensors.keys() for load in loads):
        return loads
    return [
        load
        for load in loads
        if set(load.local_names) == source.tensors.keys() or load.unloaded_names
    ]


def _list_unloaded_names(loads: Sequence[Load]) -> set[str]:
    """Return what was skipped for a submodule, unless a disjoint one has a counterpart of it."""
    names: set[str] = set()
    for load in loads:
        own_names = set(load.matches.values())
        others = (each.matches.values() for each in loads)
        names |= load.unloaded_names.difference(*filter(own_names.isdisjoint, others))
    return names


def _find_matches(matcher: Matcher, loads: Sequence[Load], source: Source) -> dict[str, str]:
    for load in reversed(loads):
        if set(load.local_names) == source.tensors.keys():
            return load.matches
    matches = matcher.match_source(source)
    for load in loads:
        positions = list_positions(len(load.local_names))
        if list(source.tensors) != positions or not load.module_only_names:
            continue
        own_matches = (load.matches.get(name) for name in load.local_names)
        if any(
            name not in (None, matches[it]) for it, name in zip(positions, own_matches, strict=True)
        ):
            raise InvalidTensorError(
                "weights is a list, whose positions differ from the model's because only the module"
                f" has {format_names(sorted(load.module_only_names))}; pass the module itself"
            )
    return matches


def _check_skipped_names(
    matcher: Matcher, loads: Sequence[Load], names: set[str], is_trained_module_known: bool
) -> None:
    """Fail if one of the skipped tensors `names` may have been loaded and trained after all."""
    loaded_names = {
        name for load in loads for name in set(load.matches.values()) - load.skipped_names
    }
    if unclear_names := [
        name
        for name in sorted(names)
        if matcher.get_role(name) in ("trained", "statistic")
        and (name in loaded_names or not is_trained_module_known)
    ]:
        raise InvalidTensorError(
            f"load_into has skipped {format_names(unclear_names)} for one module, and the weights"
            " may be those of another; call load_into of the round's model on the module that is"
            " trained, and pass the module itself to submit. For a dict, pass the one that"
            " load_into has filled, after variables.update(trained)"
        )


def _is_ignored(matcher: Matcher, name: str, value: Any) -> bool:
    """Return whether `value` has the shape of the frozen tensor `name`, and needs no copy."""
    shape = getattr(value, "shape", None)
    is_frozen = matcher.get_role(name) == "frozen"
    return is_frozen and shape is not None and list(shape) == matcher.native.get_shape(name)
