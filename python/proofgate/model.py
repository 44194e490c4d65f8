"""Models as named NumPy arrays."""

import logging
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Any, Literal
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from proofgate import _native
from proofgate._lists import find_variances
from proofgate._names import match_aliases, matches_pattern
from proofgate._precision import restore_training_dtypes
from proofgate._sources import Source, find_ties, list_positions, read_source
from proofgate._storage import check_ranks_agree, is_meta_tensor, is_sharded
from proofgate._targets import assign_arrays, is_obsolete_buffer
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
        # The names in the model whose counterpart is quantized or offloaded, and so is not trained.
        self._untrainable_names: set[str] = set()
        # The result of `_match_source` in `load_into`, and the names that it applies to. Only a
        # module shows which of its adapters is active, and its `state_dict()` does not.
        self._loaded_matches: tuple[list[str], dict[str, str]] | None = None
        self._arrays: dict[str, NDArray[Any]] = {}

    @cached_property
    def _names(self) -> dict[str, None]:
        return dict.fromkeys(self.order or self._native.list_names())

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self:
            raise KeyError(name)
        if name not in self._arrays:
            self._arrays.setdefault(name, self._copy_array(name))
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
        running statistics, while they are finite. Tensors whose names match a pattern in `skip` are
        not loaded, and need to exist on one side only. Any other mismatch, and a tensor that the
        module cannot load or train, raises `InvalidTensorError`.

        If the module is sharded, as by FSDP2, every rank must make this call, and `submit` too.
        """
        skip = _list_patterns(skip)
        source = read_source(module)
        if any(map(is_sharded, source.tensors.values())):
            check_ranks_agree(source.tensors, self.hash)
        matches = self._match_source(source)
        self._check_unmatched_names(module, source, matches, skip)
        kept_roles = {"local", "statistic"} if keep_statistics else {"local"}
        # A dict has no identity across rounds, because JAX replaces it in every step.
        is_tree = isinstance(module, Mapping)
        is_new = not keep_statistics if is_tree else id(module) not in _loaded_modules
        arrays = {}
        for local_name, name in matches.items():
            if matches_pattern(name, skip) or matches_pattern(local_name, skip):
                continue
            is_kept = not is_new and self.get_role(name) in kept_roles
            if is_kept and np.isfinite(_read_array(name, source.read_value(local_name))).all():
                continue
            if local_name in source.quantized_names:
                _check_quantized(name, self[name], source.tensors[local_name])
                continue
            self._check_loadable(name, source, local_name)
            arrays[local_name] = self[name]
        assign_arrays(module, source, arrays)
        self._loaded_matches = list(source.tensors), matches
        untrainable_names = source.quantized_names | source.offloaded.keys()
        self._untrainable_names = {matches[name] for name in matches.keys() & untrainable_names}
        if not is_tree:
            _loaded_modules[id(module)] = module

    def save(self, path: str | PathLike[str]) -> None:
        """Write the model as a safetensors file, whose SHA-256 hash is `hash`."""
        Path(path).write_bytes(self._native.to_bytes())

    def _copy_array(self, name: str) -> NDArray[Any]:
        return decode_tensor(*self._native.copy_tensor(name))

    def _check_loadable(self, name: str, source: Source, local_name: str) -> None:
        tensor = source.tensors[local_name]
        _check_shape(name, self[name], tensor)
        if local_name not in source.offloaded:
            if is_meta_tensor(tensor):
                raise InvalidTensorError(
                    f'tensor "{local_name}" is on the device "meta", which holds no values;'
                    " allocate it on another device, as with to_empty() or in device_map"
                )
        elif self.is_trained(name) and local_name in source.parameter_names:
            raise InvalidTensorError(
                f'accelerate has offloaded tensor "{local_name}", so no optimizer can train it;'
                " assign it a device in device_map, or call requires_grad_(False) on it to load it"
                " and leave it unchanged"
            )

    def _match_source(self, source: Source) -> dict[str, str]:
        """Map each name of `source` that has a counterpart to the name in the model."""
        local_names, order = list(source.tensors), self.order
        is_bare_list = local_names == list_positions(len(local_names))
        matches = match_aliases(local_names, source.adapter_aliases, self)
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
        base_names = source.quantized_names
        if source.has_adapter:
            base_names = source.tensors.keys() - source.parameter_names
        missing_names = [
            name
            for name in sorted(module_only)
            if not (matches_pattern(name, skip) or name in base_names or _is_counter(name))
        ]
        # A tied tensor is loaded if the module has any of its names.
        ties = self._native.get_ties()
        loaded_sources = {ties.get(name, name) for name in matches.values()}
        model_only = {name for name in model_only if ties.get(name, name) not in loaded_sources}
        # A quantized layer can have other names than the frozen layer that it replaces.
        required_roles = {"trained", "frozen"} if source.quantized_names else {"trained"}
        unexpected_names = [
            name
            for name in sorted(model_only)
            if self.get_role(name) in required_roles
            and not (matches_pattern(name, skip) or is_obsolete_buffer(module, name))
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
        loaded_names, matches = self._loaded_matches or (None, {})
        if loaded_names != list(source.tensors):
            matches = self._match_source(source)
        ignored_names = self._module_only_names | source.quantized_names
        ignored_names |= _list_tied_names(source, matches)
        tensors = {}
        for name, value in source.tensors.items():
            if matches.get(name) in self._untrainable_names:
                continue
            if name in matches or not (name in ignored_names or _is_counter(name)):
                tensors[matches.get(name, name)] = value
        ties = self._native.get_ties()
        submitted_sources = {ties.get(name, name) for name in tensors}
        for name in self._model_only_names | self._untrainable_names:
            if self.get_role(name) != "frozen" and ties.get(name, name) not in submitted_sources:
                tensors[name] = self[name]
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
        return restore_training_dtypes(
            encode_tensors(tensors), lambda name: self._copy_array(name) if name in self else None
        )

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
    training, as is each name that matches a pattern in `exclude`. Quantized weights are left out:
    each bank loads those itself.
    """
    patterns = _list_patterns(exclude)
    source = read_source(weights)
    names = [name for name in source.tensors if name not in source.quantized_names]
    source.tensors = {name: source.read_value(name) for name in names}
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


def _read_array(name: str, tensor: Any) -> NDArray[Any]:
    return decode_tensor(*encode_tensors({name: tensor})[0])


def _check_quantized(name: str, array: NDArray[Any], tensor: Any) -> None:
    """Fail unless the entry `tensor` of a quantized weight already equals `array`."""
    with suppress(InvalidTensorError):
        if np.array_equal(_read_array(name, tensor), array):
            return
    raise InvalidTensorError(
        f'tensor "{name}" is quantized in the module, so the model\'s values cannot be loaded;'
        " if the module was quantized from the same weights, pass a pattern for it as skip"
    )


def _check_shape(name: str, array: NDArray[Any], tensor: Any) -> None:
    # A lazy PyTorch parameter takes the shape of what is loaded into it.
    if not hasattr(tensor, "materialize") and tuple(tensor.shape) != array.shape:
        raise InvalidTensorError(
            f'tensor "{name}" has shape {list(tensor.shape)}, expected {list(array.shape)}'
        )


def _format_names(names: Sequence[str], limit: int = 5) -> str:
    remainder = f" and {len(names) - limit} more" if len(names) > limit else ""
    return ", ".join(f'"{name}"' for name in names[:limit]) + remainder or "no tensor"
