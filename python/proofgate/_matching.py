"""Pairs the tensors of a module with those of the model, and refuses a module that differs."""

import logging
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache, cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from proofgate import _native
from proofgate._adapters import check_scaling
from proofgate._checkpoints import list_unsaved_names
from proofgate._keras_labels import check_label_order, check_name_order
from proofgate._names import format_names, match_aliases, matches_pattern
from proofgate._sources import Source, find_ties, identify_memory, list_positions
from proofgate._storage import is_meta_tensor
from proofgate._targets import is_obsolete_buffer
from proofgate._tensors import decode_tensor, is_float, read_array
from proofgate.errors import InvalidTensorError

_SAVED_MODULE_PATTERN = re.compile(r"\.modules_to_save\.([^.]+\.)?")

_logger = logging.getLogger("proofgate")


class Matcher:
    """The verified tensors of a model, as a module's tensors are compared with them."""

    def __init__(self, native: _native.Model) -> None:
        self.native = native

    @cached_property
    def order(self) -> list[str] | None:
        names = self.native.list_names()
        if set(names) == set(positions := list_positions(len(names))):
            return positions
        return names if len(names) == 1 else self.native.get_order()

    @cached_property
    def names(self) -> dict[str, None]:
        return dict.fromkeys(self.order or self.native.list_names())

    @cached_property
    def duplicates(self) -> dict[str, str]:
        """Map the second name of a bias in `modules_to_save` to the first. PEFT can save both."""
        firsts = {name: _SAVED_MODULE_PATTERN.sub(".", name) for name in self.names}
        return {name: each for name, each in firsts.items() if each != name and each in self.names}

    @cached_property
    def private_names(self) -> set[str]:
        """The tensors that are declared local, which no bank loads or submits."""
        return set(filter(self.native.is_declared_local, self.names))

    @cached_property
    def labels(self) -> dict[str, str]:
        return self.native.get_labels()

    @cached_property
    def _ties(self) -> dict[str, str]:
        return self.native.get_ties()

    def get_tie_source(self, name: str) -> str:
        """Return the one name that all names of a tied tensor have in common."""
        return self._ties.get(name, name)

    def get_role(self, name: str) -> Literal["trained", "statistic", "frozen", "local"]:
        return self.native.get_role(name)

    def copy_array(self, name: str) -> NDArray[Any]:
        return decode_tensor(*self.native.copy_tensor(name))

    def match_source(self, source: Source, skip: Sequence[str] = ()) -> dict[str, str]:
        """Map each name of `source` that has a counterpart to the name in the model."""
        local_names, order = list(source.tensors), self.order
        is_bare_list = local_names == list_positions(len(local_names))
        unused_names = {name for name, each in self.duplicates.items() if each not in local_names}
        names = dict.fromkeys(name for name in self.names if name not in unused_names)
        matches = match_aliases(local_names, source.adapter_aliases, names)
        is_model_a_list = order == list_positions(len(self.names)) and not matches
        if order is None and is_bare_list:
            raise TypeError(
                "weights is a list, but the model does not record the order of its tensors;"
                " expected a mapping from names to tensors"
            )
        if order is None or not (source.is_positional or (is_model_a_list and source.is_ordered)):
            return {name: matches[name] for name in local_names if name in matches}
        local_names, order = _select_paired_names(local_names, order, skip)
        if len(local_names) != len(order):
            unpaired = local_names[len(order) :] or order[len(local_names) :]
            raise InvalidTensorError(
                f"found {len(local_names)} tensors; expected {len(order)}, which leaves"
                f" {format_names(unpaired)} without a counterpart"
            )
        matches = dict(zip(local_names, order, strict=True))
        check_name_order(matches)
        unskipped = {
            local_name: name
            for local_name, name in matches.items()
            if not (matches_pattern(local_name, skip) and matches_pattern(name, skip))
        }
        if source.explicit_names:
            check_name_order(unskipped, source.explicit_names)
        check_label_order(unskipped, source.labels, source.full_labels, self.labels)
        return matches

    def list_unmatched_names(
        self, module: Any, source: Source, matches: dict[str, str], skip: Sequence[str]
    ) -> tuple[set[str], set[str]]:
        """Return the names that only `module` has, and those that only the model has.

        Raises `InvalidTensorError` if one of them may change what the module computes.
        """
        module_only = source.tensors.keys() - matches - list_tied_names(source, matches)
        own_names = source.quantized_names | _list_own_base(source, matches)
        unsaved_suffixes = tuple(f".{name}" for name in list_unsaved_names(module))
        own_names |= {name for name in module_only if f".{name}".endswith(unsaved_suffixes)}
        missing_names = [
            name
            for name in sorted(module_only)
            if not (matches_pattern(name, skip) or name in own_names or is_counter(name))
        ]
        # A tied tensor is loaded if the module has any of its names.
        loaded_sources = set(map(self.get_tie_source, matches.values()))
        model_only = {
            name for name in self.names if self.get_tie_source(name) not in loaded_sources
        }
        unexpected_names = [
            name
            for name in sorted(model_only)
            if not (matches_pattern(name, skip) or is_obsolete_buffer(module, name))
            and not (is_counter(name) or name in self.duplicates)
            # Integers are indices, such as position_ids, which a module can compute itself.
            and (is_float(self.copy_array(name)) or source.quantized_names)
        ]
        if missing_names or unexpected_names:
            raise InvalidTensorError(
                f"the module does not match the model: only the module has"
                f" {format_names(missing_names)}, and only the model has"
                f" {format_names(unexpected_names)}; pass patterns as skip if that is intended"
            )
        return module_only, model_only

    def check_loadable(self, name: str, source: Source, local_name: str) -> None:
        """Fail unless the tensor `local_name` of `source` can hold and train the tensor `name`."""
        tensor, role = source.tensors[local_name], self.get_role(name)
        if local_name in source.quantized_names:
            return _check_quantized(name, self.copy_array(name), tensor)
        check_scaling(name, source.labels.get(local_name, ""), self.labels.get(name, ""))
        # A lazy PyTorch parameter takes the shape of what is loaded into it.
        shape = self.native.get_shape(name)
        if not hasattr(tensor, "materialize") and list(np.shape(tensor)) != shape:
            raise InvalidTensorError(
                f'tensor "{name}" has shape {list(np.shape(tensor))}, expected {shape}'
            )
        if role in ("trained", "statistic") and not is_float(tensor):
            raise InvalidTensorError(
                f'tensor "{local_name}" has dtype {getattr(tensor, "dtype", type(tensor))};'
                " expected a float"
            )
        if local_name not in source.offloaded:
            if is_meta_tensor(tensor):
                raise InvalidTensorError(
                    f'tensor "{local_name}" is on the device "meta", which holds no values;'
                    " allocate it on another device, as with to_empty() or in device_map"
                )
        elif role == "trained" and local_name in source.parameter_names:
            raise InvalidTensorError(
                f'accelerate has offloaded tensor "{local_name}", so no optimizer can train it;'
                " assign it a device in device_map, or call requires_grad_(False) on it to load it"
                " and leave it unchanged"
            )

    def check_ties(self, source: Source, matches: Mapping[str, str]) -> None:
        """Fail unless the tensors of `matches` can be loaded and trained as they share memory."""
        ties = find_ties({local_name: source.tensors[local_name] for local_name in matches})
        for local_name, first_name in ties.items():
            arrays = [self.copy_array(matches[each]) for each in (local_name, first_name)]
            if not np.array_equal(arrays[0], arrays[1], equal_nan=is_float(arrays[0])):
                raise InvalidTensorError(
                    f'the module ties tensor "{local_name}" to "{first_name}", but the model has'
                    " different values for them; untie them in the module"
                )
        for local_name, first_name in ties.items():
            sources = {self.get_tie_source(matches[it]) for it in (local_name, first_name)}
            is_duplicate = not self.duplicates.keys().isdisjoint(sources)
            if len(sources) > 1 and not is_duplicate and self.get_role(min(sources)) == "trained":
                _warn_about_clones(*sorted(sources))
        first_names: dict[str, str] = {}
        for local_name, name in matches.items():
            is_trained = local_name in source.parameter_names and self.get_role(name) == "trained"
            if (
                is_trained
                and local_name not in ties
                and identify_memory(source.tensors[local_name])
            ):
                first_name = first_names.setdefault(self.get_tie_source(name), local_name)
                if first_name != local_name:
                    raise InvalidTensorError(
                        f'the model ties tensor "{local_name}" to "{first_name}", but the module'
                        " would train them separately; tie them in the module"
                    )


@cache
def _warn_about_clones(first_name: str, name: str) -> None:
    _logger.warning(
        'the module ties tensor "%s" to "%s", but the model counts both in the norm of an update,'
        ' which is therefore clipped earlier; ask the operator to declare the first "tied:%s"',
        name,
        first_name,
        first_name,
    )


def list_tied_names(source: Source, matches: Mapping[str, str]) -> set[str]:
    """Return the other names of the tensors that have a name in `matches`."""
    matched_first = {name: source.tensors[name] for name in matches} | source.tensors
    ties = find_ties(matched_first)
    return {name for name in ties if name not in matches and ties[name] in matches}


def is_counter(name: str) -> bool:
    return name.endswith("num_batches_tracked")


def _select_paired_names(
    local_names: list[str], names: list[str], skip: Sequence[str]
) -> tuple[list[str], list[str]]:
    """Return the names that pair by position, without those in `skip` that only one side has."""
    sides = local_names, names
    local_rest, rest = ([it for it in each if not matches_pattern(it, skip)] for each in sides)
    if len(local_names) != len(names):
        return local_rest, rest
    local_indices, indices = (
        {index for index, name in enumerate(each) if matches_pattern(name, skip)} for each in sides
    )
    positions = {_strip_sequential(names[index]): index for index in indices}
    is_shifted = local_indices != indices and any(
        positions.get(_strip_sequential(local_names[index]), index) != index
        for index in local_indices
    )
    if not is_shifted and (local_indices <= indices or indices <= local_indices):
        return sides
    if list(map(_strip_sequential, local_rest)) != list(map(_strip_sequential, rest)):
        raise InvalidTensorError(
            f"skip matches {format_names([local_names[it] for it in sorted(local_indices)])} in the"
            f" module, and {format_names([names[it] for it in sorted(indices)])} at other positions"
            " in the model; give the layers the names that they have in the model"
        )
    return local_rest, rest


def _strip_sequential(name: str) -> str:
    return re.sub(r"^sequential(_\d+)?/", "", name)


def _list_own_base(source: Source, matches: Mapping[str, str]) -> set[str]:
    """Return the tensors of a PEFT module that the bank loads itself.

    That is its frozen base, except for the layers of a kind that the model has. An adapter can have
    the bias of a layer without the rest of it.
    """
    if not source.has_adapter:
        return set()

    def get_layer_kind(name: str) -> str:
        return re.sub(r"\d+", "", name.rpartition(".")[0])

    frozen_names = source.tensors.keys() - source.parameter_names
    shared_names = (name for name in frozen_names if name in matches and not name.endswith("bias"))
    shared_kinds = set(map(get_layer_kind, shared_names))
    inactive_names = {name for name, alias in source.adapter_aliases.items() if alias is None}
    return {
        name
        for name in frozen_names
        if name in inactive_names or get_layer_kind(name) not in shared_kinds
    }


def _check_quantized(name: str, array: NDArray[Any], tensor: Any) -> None:
    """Fail unless the entry `tensor` of a quantized weight already equals `array`."""
    with suppress(InvalidTensorError):
        if np.array_equal(read_array(name, tensor), array):
            return
    raise InvalidTensorError(
        f'tensor "{name}" is quantized in the module, so the model\'s values cannot be loaded;'
        " if the module was quantized from the same weights, pass a pattern for it as skip"
    )
