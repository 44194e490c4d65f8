"""Tells apart the Keras layers of one shape, which match by position whatever their meaning.

A *label* says which of its like siblings a layer or variable is. In a custom layer or model, that
is its explicit name, or else the attribute that holds it. In a Functional model, it is its explicit
name, or else the inputs on which it depends and its activation. If a sibling has those too, `#`
and a digest of the operations before and after it follow.

A local tensor can have another shape at each bank. Its *full* label therefore tells it from the
siblings of every shape.
"""

import hashlib
import inspect
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import product
from typing import Any

from proofgate._keras import has_base_class
from proofgate._names import format_names
from proofgate.errors import InvalidTensorError

_UNKNOWN_LABEL = "?"
_COMMUTATIVE_OPERATIONS = {"Add", "Average", "Maximum", "Minimum", "Multiply"}
_DIGEST_PATTERN = re.compile(r"#[0-9a-f]{8}(?=/)")
_NUMBER_PATTERN = re.compile(r"_\d+$")


def has_explicit_name(owner: Any) -> bool:
    """Return False if Keras may have generated the name of a layer or variable from its class."""
    class_names = {base.__name__.replace("_", "").lower() for base in type(owner).__mro__}
    stem = re.sub(r"_\d+$|_", "", owner.name.rpartition("/")[2].removesuffix(":0")).lower()
    # Keras adds a prefix under `Bidirectional`, and Keras 2 for a private class.
    return class_names.isdisjoint({stem, re.sub("^(forward|backward|private)", "", stem)})


def label_variables(
    layer: Any, prefix: str = "", *, is_full: bool = False
) -> Iterator[tuple[int, str]]:
    """Yield the id of each variable that has a label, with those of its layers before its own."""
    sublayers = [it for it in layer._flatten_layers(False, False) if it.weights]
    nested_ids = {id(variable) for sublayer in sublayers for variable in sublayer.weights}
    variables = [variable for variable in layer.weights if id(variable) not in nested_ids]
    labels = _label_siblings(layer, [*sublayers, *variables], is_full)
    for variable in variables:
        if label := prefix + labels.get(id(variable), ""):
            yield id(variable), label
    for sublayer in sublayers:
        own_prefix = prefix + labels.get(id(sublayer), "")
        yield from label_variables(sublayer, own_prefix, is_full=is_full)


def select_full_labels(
    labels: Mapping[str, str],
    full_labels: Mapping[str, str],
    table_names: Collection[str],
    is_local: Callable[[str], bool],
) -> dict[str, str]:
    """Return those that a model records. The import of its file can declare a table local."""
    return {
        name: label
        for name, label in full_labels.items()
        if is_local(name)
        or (name in table_names and name not in labels and _UNKNOWN_LABEL not in label.split("/"))
    }


def check_labels_known(labels: Mapping[str, str]) -> None:
    if names := [name for name, label in labels.items() if _UNKNOWN_LABEL in label.split("/")]:
        raise InvalidTensorError(
            f"only the order of their creation tells {format_names(names)} apart; give each layer"
            " or variable of one shape in a list a name that Keras would not generate, such as"
            ' name="block0"'
        )


def check_branches_known(model: Any) -> None:
    """Fail if only Python code, which no label can describe, tells two unnamed layers apart."""
    for layer in filter(_is_functional, model._flatten_layers()):
        sublayers = [it for it in layer._flatten_layers(False, False) if it.weights]
        labels = _label_siblings(layer, sublayers, False)
        digests, first_layers = _digest_graph(layer, True, has_code=True), dict[str, Any]()
        for sublayer in (it for it in sublayers if "#" in labels.get(id(it), "")):
            first = first_layers.setdefault(labels[id(sublayer)], sublayer)
            if digests.get(id(first)) != digests.get(id(sublayer)):
                raise InvalidTensorError(
                    f'only the code of a Lambda or a custom layer tells the layers "{first.name}"'
                    f' and "{sublayer.name}" apart; give each a name that Keras would not generate'
                )


def check_label_order(
    matches: Mapping[str, str],
    local_labels: Mapping[str, str],
    full_labels: Mapping[str, str],
    labels: Mapping[str, str],
) -> None:
    """Fail if a tensor's label differs from its counterpart's, and is that of another tensor."""
    check_labels_known({it: local_labels.get(it, "") for it in matches if matches[it] in labels})
    # A bank's own operation, such as a dropout, changes every digest.
    for has_digests, own_labels in product((False, True), (local_labels, full_labels)):
        shorten = partial(_shorten_label, has_digests=has_digests)
        pairs = {}
        for local_name, name in matches.items():
            label = shorten(labels.get(name, ""))
            forms = [shorten(it.get(local_name, "")) for it in (local_labels, full_labels)]
            # The model has no full label for the shared tensor that a local one can be taken for.
            if label not in filter(None, forms) and (label or own_labels is full_labels):
                pairs[local_name] = shorten(own_labels.get(local_name, "")), label
        unmatched_labels = {label for own_label, label in pairs.values() if own_label and label}
        for local_name, (own_label, label) in pairs.items():
            if own_label in unmatched_labels:
                raise _create_order_error(
                    f'"{local_name}" ({own_label})',
                    f'"{matches[local_name]}" ({label or "no label"})',
                )


def _shorten_label(label: str, has_digests: bool) -> str:
    return label if has_digests else _DIGEST_PATTERN.sub("", label)


def check_name_order(matches: Mapping[str, str], explicit_names: Collection[str] = ()) -> None:
    """Fail if both sides have the same names in another order.

    The numbers of name components count only for those in `explicit_names`.
    """

    def strip_numbers(name: str) -> list[str]:
        components = name.split("/")
        return [it if it in explicit_names else _NUMBER_PATTERN.sub("", it) for it in components]

    local_keys, keys = list(map(strip_numbers, matches)), list(map(strip_numbers, matches.values()))
    if sorted(local_keys) == sorted(keys):
        for local_name, local_key, key in zip(matches, local_keys, keys, strict=True):
            if local_key != key:
                raise _create_order_error(f'"{local_name}"', f'"{matches[local_name]}"')


def _create_order_error(local_tensor: str, tensor: str) -> InvalidTensorError:
    return InvalidTensorError(
        f"tensor {local_tensor} is at the position of {tensor} in the model; create the layers in"
        " the order of the initial model, and under Keras 2 freeze the same ones"
    )


def _label_siblings(layer: Any, children: list[Any], is_full: bool) -> dict[int, str]:
    """Map the id of each of `children` that has a like sibling to its label and a slash."""
    if _is_functional(layer):
        paths, digests = _list_input_paths(layer), _digest_branches(layer)
    elif has_base_class(layer, "Sequential") or _is_built_in(layer):
        return {}  # The order is that of the computation, or fixed by the code of Keras.
    else:
        # PyTorch keeps the attributes that are modules apart. The preferred path comes last.
        found = list(_find_attributes(vars(layer) | vars(layer).get("_modules", {}), ""))
        found.sort(key=lambda it: ("*" in it[1], it[1][0] == "_", it[1]), reverse=True)
        paths, digests = dict(found), {}
    groups: dict[object, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for child in children:
        shapes = frozenset(tuple(it.shape) for it in getattr(child, "weights", [child]))
        label = child.name if has_explicit_name(child) else paths.get(id(child), "")
        groups[is_full or shapes][label].append(id(child))
    return {
        child_id: f"{label}/"
        if len(child_ids) == 1
        else (f"{label}#{digests.get(child_id, 8 * '0')}/" if digests else f"{_UNKNOWN_LABEL}/")
        for group in groups.values()
        if sum(map(len, group.values())) > 1
        for label, child_ids in group.items()
        for child_id in child_ids
    }


def _is_functional(layer: Any) -> bool:
    return has_base_class(layer, "Functional") and not has_base_class(layer, "Sequential")


def _is_built_in(layer: Any) -> bool:
    return type(layer).__module__.startswith(("keras.", "tf_keras."))


def _find_attributes(value: Any, path: str) -> Iterator[tuple[int, str]]:
    """Yield the id and the path of each object in `value`. An index of a list is `*`."""
    if isinstance(value, Mapping):
        for key, item in value.items():
            yield from _find_attributes(item, f"{path}{key}.")
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _find_attributes(item, f"{path}*.")
    else:
        yield id(value), path.removesuffix(".")


def _list_input_paths(model: Any) -> dict[int, str]:
    """Map the id of each layer of a Functional model to its inputs and its activation."""
    inputs, activations = {}, {}
    for index, tensor in enumerate(model.inputs):
        layer = tensor._keras_history[0]
        is_named = has_explicit_name(layer) and not re.fullmatch(r"input_\d+", layer.name)
        inputs[id(layer)] = {layer.name if is_named else f"input {index}"}
    for _, nodes in sorted(model._nodes_by_depth.items(), reverse=True):
        for node in nodes:
            own, *parents = map(_get_operation, (node, *node.parent_nodes))
            inputs.setdefault(id(own), set()).update(*(inputs.get(id(it), ()) for it in parents))
            # The order of the operands decides which of two layers on one input comes first.
            if name := getattr(getattr(own, "activation", None), "__name__", None):
                activations[id(own)] = f" with {name}"
    return {
        key: "+".join(sorted(names)) + activations.get(key, "") for key, names in inputs.items()
    }


def _digest_branches(model: Any) -> dict[int, str]:
    """Map the id of each layer to a digest of the graph before and after it, without any names.

    A bank's own change voids a digest, so details count only if two layers are otherwise equal.
    """
    digests, detailed_digests = _digest_graph(model, False), _digest_graph(model, True)
    counts = Counter(digests.values())
    return {key: it if counts[it] == 1 else detailed_digests[key] for key, it in digests.items()}


def _digest_graph(model: Any, is_detailed: bool, has_code: bool = False) -> dict[int, str]:
    nodes = [it for _, level in sorted(model._nodes_by_depth.items(), reverse=True) for it in level]
    digests: dict[int, str] = {}
    for node in nodes:
        parents = [(digests.get(id(it), ""), edge) for it, edge in _list_edges(node, is_detailed)]
        code = _describe_code(_get_operation(node)) if has_code else []
        digests[id(node)] = _digest_values(
            _describe_node(node, is_detailed), sorted(parents), *code
        )
    children, layers = defaultdict[int, list[Any]](list), defaultdict[int, list[str]](list)
    for node in reversed(nodes):
        digest = _digest_values(digests[id(node)], sorted(children[id(node)]))
        layers[id(_get_operation(node))].append(digest)
        for parent, edge in _list_edges(node, is_detailed):
            children[id(parent)].append((digest, edge))
    return {key: _digest_values(sorted(values)) for key, values in layers.items()}


def _list_edges(node: Any, is_detailed: bool) -> Iterator[tuple[Any, tuple[int, ...]]]:
    """Yield each parent. The details are the index of its output, and that of the operand."""
    tensors = [it for it in _list_operands(node) if hasattr(it, "_keras_history")]
    is_ordered = type(_get_operation(node)).__name__ not in _COMMUTATIVE_OPERATIONS
    for index, (parent, tensor) in enumerate(zip(node.parent_nodes, tensors, strict=False)):
        yield parent, (tensor._keras_history[2], index * is_ordered) if is_detailed else ()


def _list_operands(node: Any) -> list[Any]:
    return getattr(getattr(node, "arguments", node), "_flat_arguments", [])


def _is_constant(value: Any, is_detailed: bool) -> bool:
    if is_detailed and isinstance(value, slice):
        value = value.start, value.stop, value.step
    if is_detailed and isinstance(value, list | tuple):
        return all(it is None or _is_constant(it, True) for it in value)
    return isinstance(value, str | int | float)


def _describe_node(node: Any, is_detailed: bool) -> list[Any]:
    """Return the class of a node's operation, and its constant settings and operands."""
    operation, config = _get_operation(node), {}
    with suppress(Exception):  # A custom layer need not have a config.
        config = operation.get_config()
    settings = [
        it for key, it in sorted(config.items()) if key not in ("name", "trainable", "seed")
    ]
    constants = [it for it in (*settings, *_list_operands(node)) if _is_constant(it, is_detailed)]
    lambda_code = getattr(getattr(operation, "function", None), "__code__", None)
    return [type(operation).__name__, constants, lambda_code and lambda_code.co_names]


def _describe_code(operation: Any) -> list[Any]:
    """Return what a `Lambda` or a custom layer computes with. It is valid in this process only."""
    if has_base_class(operation, "Lambda"):
        return [_describe_function(operation.function), operation.arguments]
    if _is_built_in(operation):
        return []
    attributes = sorted(it for it in vars(operation).items() if not hasattr(type(operation), it[0]))
    return [id(type(operation))] + [
        _describe_function(value) if inspect.isfunction(value) else value
        for _, value in attributes
        if inspect.isfunction(value) or _is_constant(value, True)
        if not (isinstance(value, str) and operation.name in value)
    ]


def _describe_function(function: Any) -> Any:
    if not inspect.isfunction(function):
        return function
    code, cells = function.__code__, [it.cell_contents for it in function.__closure__ or ()]
    return code.co_code, code.co_consts, code.co_names, function.__defaults__, cells


def _digest_values(*values: Any) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:8]


def _get_operation(node: Any) -> Any:
    # Keras 2 calls the operation of a node its layer.
    return node.operation if hasattr(node, "operation") else node.layer
