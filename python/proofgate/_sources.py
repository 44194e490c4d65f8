"""Reads named tensors, and what the framework knows about them, from a model or its weights."""

import sys
from collections import OrderedDict
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import Any, Literal

import numpy as np

from proofgate._adapters import (
    find_adapter_tensors,
    find_peft_model,
    label_scalings,
    list_active_adapters,
)
from proofgate._extra_state import is_extra_state, list_extra_tensors
from proofgate._keras import (
    classify_variables,
    find_wrapped_state,
    is_keras_model,
    list_tables,
    list_wrapped_modules,
)
from proofgate._keras_labels import has_explicit_name, label_variables
from proofgate._storage import (
    OffloadedTensor,
    find_offloaded_tensors,
    find_quantized_names,
    is_meta_tensor,
    is_sharded,
)
from proofgate.errors import InvalidTensorError


@dataclass
class Source:
    """Tensors by name. The sets of names are empty if the weights came without their model."""

    tensors: dict[str, Any]
    is_ordered: bool = True
    """Whether `tensors` has the order in which the framework lists them."""
    is_positional: bool = False
    """Whether only the positions identify the tensors, and not the names."""
    parameter_names: set[str] = field(default_factory=set)
    buffer_names: set[str] = field(default_factory=set)
    """Vectors and scalars that can change, but not by gradient descent."""
    moment_names: list[tuple[str, str]] = field(default_factory=list)
    """The means and variances that belong together, although their names do not show it."""
    frozen_names: set[str] = field(default_factory=set)
    constant_names: set[str] = field(default_factory=set)
    """The frozen Keras variables that code outside their layer may assign, such as a callback."""
    explicit_names: set[str] = field(default_factory=set)
    """The components of Keras names whose numbers do not depend on the process."""
    labels: dict[str, str] = field(default_factory=dict)
    """What tells a Keras variable from others of its shape, or the scaling of an adapter."""
    full_labels: dict[str, str] = field(default_factory=dict)
    """What tells a Keras variable from all others, whatever their shapes."""
    kinds: dict[str, Literal["table", "dense", "state"]] = field(default_factory=dict)
    """What decides whether the operator must declare a role, in place of the tensor's name."""
    quantized_names: set[str] = field(default_factory=set)
    """The entries of quantized weights, which are neither loaded nor submitted."""
    offloaded: dict[str, OffloadedTensor] = field(default_factory=dict)
    has_adapter: bool = False
    """Whether it is a PEFT model, whose frozen base can come from elsewhere than the adapter."""
    adapter_names: dict[str, str] = field(default_factory=dict)
    """The PEFT adapter of each tensor that has one."""
    active_adapters: frozenset[str] = frozenset()
    adapter_aliases: dict[str, str | None] = field(default_factory=dict)
    """The names of the active adapter's tensors if it is called "default", and None for those of
    other adapters. It is empty if several adapters are active."""
    variables: dict[str, Any] = field(default_factory=dict)
    """The Keras variables, of which `tensors` has copies."""

    def read_value(self, name: str) -> Any:
        """Return the tensor `name` with its values, even if it is offloaded."""
        return self.offloaded[name].read_value() if name in self.offloaded else self.tensors[name]


def is_torch_module(value: object) -> bool:
    # A caller that has a PyTorch object has imported torch; no other caller pays for the import.
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.nn.Module)


def is_module_state(weights: Any) -> bool:
    """Return True for a PyTorch module, its `state_dict()` and a Keras model."""
    return is_torch_module(weights) or is_keras_model(weights) or hasattr(weights, "_metadata")


def list_positions(count: int) -> list[str]:
    """Return the names that Flower gives to the arrays of a list."""
    return [str(index) for index in range(count)]


def read_source(weights: Any, leaf_names: Collection[str] = ()) -> Source:
    """Read a module, a Keras model, a mapping or a list. Nested names are joined with dots."""
    # A Keras model on the PyTorch backend is also a module.
    if is_keras_model(weights):
        return _read_keras_model(weights)
    if is_torch_module(weights):
        return _read_torch_module(weights)
    if isinstance(weights, Mapping):
        tensors: dict[str, Any] = {}
        for name, (parent, key) in iterate_leaves(weights, leaf_names):
            if name in tensors:
                raise InvalidTensorError(f'tensor "{name}" occurs more than once')
            value = parent[key]
            tensors |= list_extra_tensors(name, value) if is_extra_state(name) else {name: value}
        # JAX lists the leaves of a tree in another order than its dicts have.
        is_flat = not any(isinstance(value, Mapping) for value in weights.values())
        return Source(
            tensors,
            is_ordered=isinstance(weights, OrderedDict)
            or (is_flat and not _has_file_order(tensors)),
            is_positional=list(tensors) == list_positions(len(tensors)),
            quantized_names=find_quantized_names(tensors),
        )
    if isinstance(weights, Sequence) and not isinstance(weights, str | bytes):
        tensors = dict(zip(list_positions(len(weights)), weights, strict=True))
        return Source(tensors, is_positional=True)
    raise TypeError(
        f"weights is a {type(weights).__name__}; expected a mapping from names to tensors,"
        " a PyTorch module, a Keras model or a list of arrays"
    )


def iterate_leaves(
    tree: Mapping[Any, Any], leaf_names: Collection[str] = (), prefix: str = ""
) -> Iterator[tuple[str, tuple[Any, Any]]]:
    """Yield the name of each tensor in `tree`, with the mapping that holds it and its key there."""
    for key, value in tree.items():
        # Flax flattens a tree into a dict whose keys are tuples.
        name = prefix + ".".join(map(str, key if isinstance(key, tuple) else [key]))
        # Each bank keeps its own random keys, such as those of dropout in Flax.
        if str(getattr(value, "dtype", "")).startswith("key<"):
            continue
        if isinstance(value, Mapping) and name not in leaf_names and not is_extra_state(name):
            yield from iterate_leaves(value, leaf_names, f"{name}.")
        else:
            yield name, (tree, key)


def find_ties(tensors: Mapping[str, Any]) -> dict[str, str]:
    """Map each name to the first name of the same PyTorch tensor, where those differ."""
    first_names: dict[Hashable, str] = {}
    ties = {}
    for name, value in tensors.items():
        if (identity := identify_memory(value)) and first_names.setdefault(identity, name) != name:
            ties[name] = first_names[identity]
    return ties


def identify_memory(value: Any) -> Hashable:
    """Return None except for PyTorch's memory: `[np.zeros(3)] * 2` is not meant as a tie."""
    torch = sys.modules.get("torch")
    if torch is None:
        return None
    if isinstance(value, np.ndarray) and isinstance(value.base, torch.Tensor) and value.size:
        return value.ctypes.data, value.dtype, value.shape, value.strides
    if is_sharded(value):
        # The storage is padded, so it has an address even on a rank whose shard is empty.
        shard = value.to_local()
        address = shard.untyped_storage().data_ptr()
        return (address, shard.storage_offset(), value.shape) if address else None
    is_dense = isinstance(value, torch.Tensor) and value.layout == torch.strided
    # An empty tensor, a meta tensor and a subclass that wraps other tensors have the address 0.
    if is_dense and not torch.nn.parameter.is_lazy(value) and value.numel() and value.data_ptr():
        return value.device, value.data_ptr(), value.dtype, value.shape, value.stride()
    return None


def _has_file_order(tensors: Mapping[str, Any]) -> bool:
    """Loading a safetensors file loses the framework's order: it sorts the names of each dtype,
    or shuffles them, whereas every framework lists the tensors of a layer together.
    """
    layers = [layer for layer, _ in groupby(name.rpartition(".")[0] for name in tensors)]
    if len(set(layers)) < len(layers):
        return True
    last_names: dict[object, str] = {}
    for name, value in tensors.items():
        dtype = getattr(value, "dtype", None)
        if name < last_names.get(dtype, ""):
            return False
        last_names[dtype] = name
    return True


_WEIGHT_NAMES = [
    *(f"weight{suffix}" for suffix in ("", "_orig", "_g", "_v")),
    *(f"parametrizations.weight.original{suffix}" for suffix in ("", "0", "1")),
]
"""The names of a layer's weight, also under pruning, normalization or a parametrization."""


def _read_torch_module(module: Any) -> Source:
    import torch

    source = read_source(module.state_dict(keep_vars=True))
    source.is_ordered = True
    source.offloaded = find_offloaded_tensors(module, source.tensors)
    source.has_adapter = find_peft_model(module) is not None
    source.active_adapters = active = list_active_adapters(module)
    for name, (adapter, alias) in find_adapter_tensors(module, source.tensors).items():
        source.adapter_names[name] = adapter
        if len(active) == 1:
            source.adapter_aliases[name] = alias if adapter in active else None
    source.labels = label_scalings(module, source.tensors)
    # The parameters of a module from `torch.jit.load` are plain tensors.
    parameter_names = {name for name, _ in module.named_parameters(remove_duplicate=False)}
    for path, layer in module.named_modules(remove_duplicate=False):
        # A script module knows its class only by name.
        class_names = {it.__name__ for it in type(layer).__mro__} | {
            getattr(layer, "original_name", "")
        }
        names = (f"{path}.{suffix}".removeprefix(".") for suffix in _WEIGHT_NAMES)
        for name in filter(source.tensors.__contains__, names):
            # The rows of a PEFT prompt are positions, which every record trains alike.
            if "Linear" in class_names or "prompt_encoder." in name:
                source.kinds[name] = "dense"
            elif not class_names.isdisjoint({"Embedding", "EmbeddingBag"}):
                source.kinds[name] = "table"
    # An exported module has no classes, but its graph shows what it looks up.
    for node in module.graph.nodes if isinstance(module, torch.fx.GraphModule) else ():
        if node.op == "call_function" and "embedding" in str(node.target):
            attributes = (it.target for it in node.all_input_nodes if it.op == "get_attr")
            source.kinds |= dict.fromkeys(map(str, attributes), "table")
    for name, tensor in source.tensors.items():
        is_plain = isinstance(tensor, torch.Tensor | np.ndarray)
        if not is_plain or name in source.quantized_names or torch.nn.parameter.is_lazy(tensor):
            continue
        if isinstance(tensor, torch.nn.Parameter) or name in parameter_names:
            (source.parameter_names if tensor.requires_grad else source.frozen_names).add(name)
        elif "running_" not in name and _has_infinity(source, name):
            source.frozen_names.add(name)  # An attention mask.
        elif tensor.ndim <= 1:
            source.buffer_names.add(name)
    return source


def _has_infinity(source: Source, name: str) -> bool:
    tensor = source.read_value(name)
    if isinstance(tensor, np.ndarray):
        return tensor.dtype.kind == "f" and bool(np.isinf(tensor).any())
    # PyTorch has no isinf for 8-bit floats.
    return not is_meta_tensor(tensor) and tensor.element_size() > 1 and bool(tensor.isinf().any())


def _read_keras_model(model: Any) -> Source:
    # Generated layer names, such as dense_3, depend on what the process has built before.
    source = Source({}, is_positional=True)
    names = {}
    entries = zip(model.weights, model.get_weights(), classify_variables(model), strict=True)
    for index, (variable, array, kind) in enumerate(entries):
        name = getattr(variable, "path", variable.name)
        if name in source.tensors:
            name = f"{index}/{name}"
        source.tensors[name], source.variables[name], names[id(variable)] = array, variable, name
        # Other state is treated like a buffer of PyTorch: a matrix counts as trained.
        if kind == "statistic" or (kind == "state" and np.squeeze(array).ndim <= 1):
            source.buffer_names.add(name)
        elif kind in ("frozen", "constant"):
            source.frozen_names.add(name)
        else:
            source.parameter_names.add(name)
        if kind == "constant":
            source.constant_names.add(name)
    owners = *model._flatten_layers(), *model.weights
    source.explicit_names = {owner.name for owner in owners if has_explicit_name(owner)}
    source.labels = {names[key]: label for key, label in label_variables(model) if key in names}
    full_labels = label_variables(model, is_full=True)
    source.full_labels = {names[key]: label for key, label in full_labels if key in names}
    source.kinds = {names[id(it)]: "table" for it in list_tables(model)}
    state, moments = find_wrapped_state(model)
    source.kinds |= {names[id(it)]: "state" for it in state if id(it) in names}
    for variables in moments:
        mean, variance = (names.get(id(variable), "") for variable in variables)
        is_state = {mean, variance} <= source.buffer_names | source.parameter_names
        if is_state and variables[0].shape == variables[1].shape:
            source.parameter_names -= {mean, variance}
            source.moment_names.append((mean, variance))
            del source.kinds[mean], source.kinds[variance]
    # Keras tracks only the parameters of a wrapped module. Its other tensors follow the variables.
    for prefix, module in list_wrapped_modules(model).items():
        wrapped, parameter_ids = _read_torch_module(module), set(map(id, module.parameters()))
        for name, tensor in wrapped.tensors.items():
            if id(tensor) not in parameter_ids:
                source.tensors[prefix + name] = tensor
        table_ids = {
            id(wrapped.tensors[it]) for it in wrapped.kinds if wrapped.kinds[it] == "table"
        }
        source.kinds |= {
            names[id(it)]: "table" for it in model.weights if id(it.value) in table_ids
        }
        source.buffer_names |= {prefix + name for name in wrapped.buffer_names}
        source.frozen_names |= {prefix + name for name in wrapped.frozen_names}
    return source
