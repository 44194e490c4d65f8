"""Models as named NumPy arrays."""

import logging
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Any, Literal
from weakref import WeakValueDictionary

from numpy.typing import NDArray

from proofgate import _native
from proofgate._lists import find_variances
from proofgate._names import match_names, matches_pattern
from proofgate._sources import Source, find_ties, list_positions, read_source
from proofgate._targets import assign_arrays, has_adapter, is_obsolete_buffer
from proofgate._tensors import EncodedTensor, Weights, convert_array, decode_tensor, encode_tensors
from proofgate.errors import InvalidTensorError

_logger = logging.getLogger("proofgate")
_loaded_modules: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""The modules, by id, that have received the initial values of the tensors that they keep."""


class Model(Mapping[str, NDArray[Any]]):
    """A verified model: NumPy arrays by name. Trained tensors and statistics are float32.

    The names have the order of the initial model if that is known, and are sorted otherwise. The
    arrays are this object's own copies, so training may change them in place. `hash` and `save`
    always refer to the verified model.
    """

    def __init__(self, native: _native.Model) -> None:
        self._native = native
        # The names for which `load_into` found no counterpart, in the module and in the model.
        self._module_only_names: set[str] = set()
        self._model_only_names: set[str] = set()
        self._arrays: dict[str, NDArray[Any]] = {}

    @cached_property
    def _names(self) -> dict[str, None]:
        return dict.fromkeys(self.order or self._native.list_names())

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self:
            raise KeyError(name)
        if name not in self._arrays:
            self._arrays.setdefault(name, decode_tensor(*self._native.copy_tensor(name)))
        return self._arrays[name]

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Model) and self.hash == other.hash

    def __repr__(self) -> str:
        return f"Model(hash={self.hash!r})"

    @property
    def hash(self) -> str:
        """The SHA-256 hash that the coordinators signed, in hexadecimal."""
        return self._native.compute_hash()

    @property
    def order(self) -> list[str] | None:
        """The names in the order of the framework's list of weights; None if it is unknown."""
        names = self._native.list_names()
        if set(names) == set(positions := list_positions(len(names))):
            return positions
        return names if len(names) == 1 else self._native.get_order()

    def get_role(self, name: str) -> Literal["trained", "statistic", "frozen", "local"]:
        """Return how rounds treat the tensor `name`; docs/model-files.md defines the roles."""
        return self._native.get_role(name)

    def is_trained(self, name: str) -> bool:
        """Return False for a running statistic and for an excluded tensor."""
        return name in self and self.get_role(name) == "trained"

    def convert_to_initial_dtypes(self) -> dict[str, NDArray[Any]]:
        """Return the arrays in the dtypes of the initial model. bfloat16 becomes float32."""
        return {
            name: convert_array(array, self._native.get_imported_dtype(name))
            for name, array in self.items()
        }

    def load_into(
        self, module: Any, *, keep_statistics: bool = False, skip: Sequence[str] = ()
    ) -> None:
        """Copy the model into a PyTorch module, a Keras model or a nested dict of arrays.

        After its first call a module keeps its own counters, and with `keep_statistics` also its
        running statistics. Tensors whose names match a pattern in `skip` are not loaded, and need
        to exist on one side only. Any other mismatch raises `InvalidTensorError`.
        """
        skip = _list_patterns(skip)
        source = read_source(module)
        matches = self._match_source(source)
        self._check_unmatched_names(module, source, matches, skip)
        kept_roles = {"local", "statistic"} if keep_statistics else {"local"}
        # A dict has no identity across rounds, because JAX replaces it in every step.
        is_tree = isinstance(module, Mapping)
        is_new = not keep_statistics if is_tree else id(module) not in _loaded_modules
        arrays = {
            local_name: self[name]
            for local_name, name in matches.items()
            if (is_new or self.get_role(name) not in kept_roles)
            and not (matches_pattern(name, skip) or matches_pattern(local_name, skip))
        }
        for local_name, array in arrays.items():
            _check_shape(matches[local_name], array, source.tensors[local_name])
        assign_arrays(module, list(source.tensors), arrays)
        if not is_tree:
            _loaded_modules[id(module)] = module

    def save(self, path: str | PathLike[str]) -> None:
        """Write the model as a safetensors file, whose SHA-256 hash is `hash`."""
        Path(path).write_bytes(self._native.to_bytes())

    def _match_source(self, source: Source) -> dict[str, str]:
        """Map each name of `source` that has a counterpart to the name in the model."""
        local_names, order = list(source.tensors), self.order
        is_bare_list = local_names == list_positions(len(local_names))
        matches = match_names(local_names, self)
        is_model_a_list = order == list_positions(len(self)) and not matches
        if order is None and is_bare_list:
            raise TypeError(
                "weights is a list, but the model does not record the order of its tensors;"
                " expected a mapping from names to tensors"
            )
        if order is None or not (source.is_positional or (is_model_a_list and source.is_ordered)):
            return matches
        if len(local_names) != len(order):
            raise InvalidTensorError(f"found {len(local_names)} tensors; expected {len(order)}")
        return dict(zip(local_names, order, strict=True))

    def _check_unmatched_names(
        self, module: Any, source: Source, matches: dict[str, str], skip: Sequence[str]
    ) -> None:
        module_only = source.tensors.keys() - matches - _list_tied_names(source, matches)
        model_only = self.keys() - matches.values()
        base_names = source.tensors.keys() - source.parameter_names if has_adapter(module) else ()
        missing_names = [
            name
            for name in sorted(module_only)
            if not (matches_pattern(name, skip) or name in base_names or _is_counter(name))
        ]
        # A tied tensor is loaded if the module has any of its names.
        ties = self._native.get_ties()
        loaded_sources = {ties.get(name, name) for name in matches.values()}
        model_only = {name for name in model_only if ties.get(name, name) not in loaded_sources}
        unexpected_names = [
            name
            for name in sorted(filter(self.is_trained, model_only))
            if not (matches_pattern(name, skip) or is_obsolete_buffer(module, name))
        ]
        if missing_names or unexpected_names:
            raise InvalidTensorError(
                f"the module does not match the model: only the module has"
                f" {_format_names(missing_names)}, and only the model has"
                f" {_format_names(unexpected_names)}; pass patterns as skip if that is intended"
            )
        self._module_only_names, self._model_only_names = module_only, model_only

    def _encode_trained(self, weights: Weights) -> list[EncodedTensor]:
        """Encode `weights` under the names of the model."""
        source = read_source(weights, self)
        matches = self._match_source(source)
        ignored_names = self._module_only_names | _list_tied_names(source, matches)
        kept_names = (name for name in self._model_only_names if self.get_role(name) != "frozen")
        tensors = {name: self[name] for name in kept_names}
        for name, value in source.tensors.items():
            if name in matches or not (name in ignored_names or _is_counter(name)):
                tensors[matches.get(name, name)] = value
        omitted_names = self.keys() - tensors
        if statistics := [name for name in omitted_names if self.get_role(name) == "statistic"]:
            _logger.warning(
                "the running statistics %s were not submitted, and count as unchanged",
                _format_names(sorted(statistics)),
            )
        # An unknown name may be tied to a frozen tensor, which only their values can show.
        if tensors.keys() <= self.keys():
            tensors = {
                name: value for name, value in tensors.items() if not self._is_ignored(name, value)
            }
        return encode_tensors(tensors)

    def _is_ignored(self, name: str, value: Any) -> bool:
        """Return whether `value` has the shape of the frozen tensor `name`, and needs no copy."""
        shape = getattr(value, "shape", None)
        is_frozen = self.get_role(name) == "frozen"
        return is_frozen and shape is not None and list(shape) == self._native.get_shape(name)


def write_initial_model(
    path: str | PathLike[str], weights: Weights, exclude: Sequence[str] = ()
) -> Model:
    """Write the safetensors file that an operator loads before round 1.

    `weights` is best the PyTorch module or Keras model itself, which knows its frozen parameters.
    The arrays of a list are named "0", "1" and so on, as in Flower; a list that does not show which
    arrays are running statistics raises `InvalidTensorError`. Integer tensors are excluded from
    training, as is each name that matches a pattern in `exclude`.
    """
    patterns = _list_patterns(exclude)
    source = read_source(weights)
    tensors = encode_tensors(source.tensors)
    ties = find_ties(source.tensors)
    statistics = []
    if list(source.tensors) == list_positions(len(tensors)):
        arrays = [decode_tensor(*tensor) for tensor in tensors]
        indices = find_variances(arrays, lambda index: matches_pattern(str(index), patterns))
        statistics = [(str(index - 1), str(index)) for index in indices if str(index) not in ties]
    native = _native.Model(
        tensors,
        excluded_patterns=patterns,
        excluded_names=source.frozen_names,
        parameter_names=source.parameter_names,
        buffer_names=source.buffer_names,
        statistics=statistics,
        tied=ties,
        is_ordered=source.is_ordered,
    )
    model = Model(native)
    model.save(path)
    return model


def _list_patterns(patterns: Sequence[str]) -> list[str]:
    return [patterns] if isinstance(patterns, str) else list(patterns)


def _list_tied_names(source: Source, matches: Mapping[str, str]) -> set[str]:
    """Return the other names of the tensors that have a name in `matches`."""
    matched_first = {name: source.tensors[name] for name in matches} | source.tensors
    ties = find_ties(matched_first)
    return {name for name in ties if name not in matches and ties[name] in matches}


def _is_counter(name: str) -> bool:
    return name.endswith("num_batches_tracked")


def _check_shape(name: str, array: NDArray[Any], tensor: Any) -> None:
    # A lazy PyTorch parameter takes the shape of what is loaded into it.
    if not hasattr(tensor, "materialize") and tuple(tensor.shape) != array.shape:
        raise InvalidTensorError(
            f'tensor "{name}" has shape {list(tensor.shape)}, expected {list(array.shape)}'
        )


def _format_names(names: Sequence[str], limit: int = 5) -> str:
    remainder = f" and {len(names) - limit} more" if len(names) > limit else ""
    return ", ".join(f'"{name}"' for name in names[:limit]) + remainder or "no tensor"
