"""Models as named NumPy arrays."""

from collections.abc import Hashable, Iterator, Mapping, Sequence
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Any, BinaryIO, Literal

from numpy.typing import NDArray

from proofgate import _native
from proofgate._base_fingerprints import describe_adapter, find_adapter_owner
from proofgate._kept import Origin
from proofgate._keras import is_keras_model
from proofgate._keras_labels import check_branches_known, check_labels_known, select_full_labels
from proofgate._lists import check_float8_scales, find_variances
from proofgate._load import Load, read_saved_loads, save_load
from proofgate._loading import load_model
from proofgate._matching import Matcher
from proofgate._names import list_patterns, matches_pattern
from proofgate._precision import parse_dtype
from proofgate._provenance import (
    check_base_hash,
    check_model_was_read,
    record_assignments,
    record_read,
)
from proofgate._roles import check_written_roles, record_local_roles, record_samples
from proofgate._sources import Source, find_ties, is_module_state, list_positions, read_source
from proofgate._stale_arrays import check_not_stale, record_trained_samples
from proofgate._submitting import encode_trained
from proofgate._tensors import (
    EncodedTensor,
    Weights,
    convert_array,
    decode_tensor,
    encode_initial_tensors,
)


class Model(Mapping[str, NDArray[Any]]):
    """A verified model: NumPy arrays by name. Trained tensors and statistics are float32.

    The names have the order of the initial model if that is known, and are sorted otherwise. The
    arrays are this object's own copies, so training may change them in place. `hash`, `save` and
    `load_into` always refer to the verified model.
    """

    def __init__(
        self, native: _native.Model, origin: Origin | None = None, directory: str | None = None
    ) -> None:
        self._native, self._origin, self._matcher = native, origin, Matcher(native)
        self._bank_key = origin.bank.get_key() if origin else None
        self._directory, self._is_read_saved = directory, False
        self._loads: dict[Hashable, Load] = {}
        self._arrays: dict[str, NDArray[Any]] = {}

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self:
            raise KeyError(name)
        if name not in self._arrays:
            # Outside of its round, a read of arrays is no sign of training.
            self._record_read(is_saved=bool(self._origin and self._origin.training_round))
            arrays = {name: self._arrays.setdefault(name, self._matcher.copy_array(name))}
            # The caller may keep a statistic as its own, so only trained arrays have their model.
            record_assignments(self._matcher, self._bank_key, Source(arrays), {name: name}, {})
            if name in self._matcher.private_names:
                record_local_roles(self._bank_key, Source(arrays), [name], [])
        return self._arrays[name]

    def __contains__(self, name: object) -> bool:
        return name in self._matcher.names

    def __iter__(self) -> Iterator[str]:
        return iter(self._matcher.names)

    def __len__(self) -> int:
        return len(self._matcher.names)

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
        return None if self._matcher.order is None else list(self._matcher.order)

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
        self,
        module: Any,
        *,
        keep_statistics: bool = False,
        skip: Sequence[str] = (),
        is_new_base: bool | None = None,
    ) -> None:
        """Copy the model into a PyTorch module, a Keras model or a nested dict of arrays.

        Tensors that the model declares local are never loaded or submitted, and can have any shape.
        After its first call a module keeps its own counters, and with `keep_statistics` also its
        running statistics, while they are finite and until the operator replaces the model. Tensors
        whose names match a pattern in `skip` are neither loaded nor submitted, and need to exist on
        one side only. Any other mismatch, a `skip` that matches nothing, and a tensor that the
        module cannot load or train raise `InvalidTensorError`.

        `is_new_base` says whether the base of a PEFT module is another than at the last call, also
        of an earlier process. It is needed only if both the parameters and the running statistics
        of that base have changed, or if its statistics differ from those in another task.

        If the module is sharded, as by FSDP2, every rank must make this call, and `submit` too.
        """
        load = load_model(
            self._matcher,
            self._origin,
            self._directory,
            module,
            keep_statistics,
            list_patterns(skip),
            is_new_base,
        )
        save_load(self._native, self._directory, load)
        self._record_read(is_saved=False, is_exact=not load.narrow_dtypes)
        for key, earlier in list(self._loads.items()):
            if earlier.is_tree_unreferenced() and load.repeats_load(earlier):
                self._loads.pop(key, None)
        self._loads[load.module_id, load.adapters] = load

    def save(self, path: str | PathLike[str] | BinaryIO) -> None:
        """Write the model as a safetensors file, whose SHA-256 hash is `hash`.

        An existing file is replaced atomically, so a process that has mapped it is not affected.
        If this process has it open for writing and it is not empty, that raises `OSError`: pass the
        file object instead, which is written at its position.
        """
        self._record_read(is_saved=True)
        if not isinstance(path, str | PathLike):
            path.write(self._native.to_bytes())
            path.flush()
        elif Path(path).exists() and not Path(path).is_file():  # A pipe or a device.
            Path(path).write_bytes(self._native.to_bytes())
        else:
            self._native.write_file(path)

    def _record_read(self, *, is_saved: bool, is_exact: bool = True) -> None:
        record_read(self._bank_key, self.hash, is_exact)
        record_samples(self._matcher)
        if self._origin:
            record_trained_samples(self._matcher, self._origin)
        if is_saved and not self._is_read_saved:
            self._is_read_saved = True
            save_load(self._native, self._directory, None)

    def _encode_trained(self, weights: Weights, training_dtype: Any = None) -> list[EncodedTensor]:
        """Encode `weights` under the names of the model."""
        dtype_name = parse_dtype(training_dtype)
        read_loads = partial(read_saved_loads, self._native, self._directory)
        if isinstance(weights, Model):
            check_base_hash(weights.hash, self.hash)
        else:
            is_module = is_module_state(weights)
            check_model_was_read(
                self._bank_key, self.hash, is_module, lambda: read_loads() is not None
            )
        tensors = encode_trained(
            self._matcher,
            self._bank_key,
            list(self._loads.values()),
            lambda: read_loads() or [],
            weights,
            dtype_name,
        )
        if self._origin:
            check_not_stale(self._matcher, self._origin, tensors, is_module_state(weights))
        return tensors


def write_initial_model(
    path: str | PathLike[str],
    weights: Weights,
    exclude: Sequence[str] = (),
    *,
    roles: Mapping[str, str] | None = None,
) -> Model:
    """Write the safetensors file that an operator loads before round 1.

    `weights` is best the PyTorch module or Keras model itself, which knows its frozen parameters.
    The arrays of a list are named "0", "1" and so on, as in Flower; a list that does not show which
    arrays are running statistics raises `InvalidTensorError`. Integer tensors are excluded from
    training, as is each name that matches a pattern in `exclude`. Quantized weights are left out:
    each bank loads those itself. For `get_peft_model_state_dict` of a module that still exists, the
    file records the base and the scaling, and `load_into` refuses others.

    `roles` maps patterns to "shared", "frozen", "local", "statistic", "variance", "variance:MEAN",
    "input", "scaling:FACTOR" or "tied:SOURCE", which docs/model-files.md defines. A tensor that
    needs one raises `InvalidTensorError`: above all an embedding table, which must be "local" if it
    has a row per customer or card. A `Model` keeps its roles, unless these declare others.
    """
    patterns, roles = list_patterns(exclude), roles or {}
    source = read_source(weights)
    if isinstance(weights, Model):
        tensors = [_encode_own_tensor(weights, name) for name in weights]
        model = Model(weights._native.rewrite(tensors, patterns, list(roles.items())))
    else:
        if is_keras_model(weights):
            check_branches_known(weights)
        model = Model(_import_source(source, patterns, roles))
    check_written_roles(model._matcher, source, [*patterns, *roles])
    model.save(path)
    return model


def _encode_own_tensor(model: Model, name: str) -> EncodedTensor:
    """Encode the array `name`. If it is unchanged, it keeps a dtype that NumPy lacks."""
    _, dtype_name, shape, data = model._native.copy_tensor(name)
    if decode_tensor(name, dtype_name, shape, data).tobytes() == model[name].tobytes():
        return name, dtype_name, tuple(shape), bytes(data)
    return encode_initial_tensors({name: model[name]})[0]


def _import_source(source: Source, patterns: list[str], roles: Mapping[str, str]) -> _native.Model:
    check_labels_known(source.labels)
    owner = find_adapter_owner(source)
    scalings, base = describe_adapter(source, owner) if owner else ({}, {})
    local_patterns = [pattern for pattern, role in roles.items() if role == "local"]
    table_names = {name for name, kind in source.kinds.items() if kind == "table"}
    full_labels = select_full_labels(
        source.labels,
        source.full_labels,
        table_names,
        lambda it: matches_pattern(it, local_patterns),
    )
    names = [name for name in source.tensors if name not in source.quantized_names]
    source.tensors = {name: source.read_value(name) for name in names}
    tensors = encode_initial_tensors(source.tensors)
    ties = find_ties(source.tensors)
    statistics = source.moment_names
    if list(source.tensors) == list_positions(len(tensors)):
        arrays = [decode_tensor(*tensor) for tensor in tensors]

        def is_declared(index: int) -> bool:
            return matches_pattern(str(index), [*patterns, *roles])

        check_float8_scales(arrays, is_declared)
        indices = find_variances(arrays, is_declared)
        statistics = [(str(index - 1), str(index)) for index in indices if str(index) not in ties]
    return _native.Model(
        tensors,
        excluded_patterns=patterns,
        roles=list(roles.items()),
        kinds={name: str(kind) for name, kind in source.kinds.items()},
        labels=source.labels | full_labels | scalings,
        base=base,
        excluded_names=source.frozen_names,
        parameter_names=source.parameter_names,
        buffer_names=source.buffer_names,
        statistics=statistics,
        tied=ties,
        is_ordered=source.is_ordered,
    )
