"""The tensors of a Keras model, and what its layers do with them."""

import inspect
import re
from collections.abc import Iterator, Mapping
from typing import Any, Literal

# Keras' own names of running statistics. A substring would not do: "variable" is its default name.
_STATISTIC_PATTERN = re.compile(r"((moving|running)_.*|(.*_)?(mean|var|variance))(:0)?")
_ASSIGNMENTS = {"assign", "assign_add", "assign_sub", "_assign_moving_average"}

VariableKind = Literal["parameter", "frozen", "statistic", "state", "constant"]


def is_keras_model(value: object) -> bool:
    return hasattr(value, "get_weights") and hasattr(value, "non_trainable_weights")


def classify_variables(model: Any) -> list[VariableKind]:
    """Return the kind of each of `model.weights`.

    A variable that was created as non-trainable is a statistic by its name. Under any other name
    it is state if its layer assigns variables when it is called, and otherwise a constant.
    """
    kinds: dict[int, VariableKind] = {}
    for layer in model._flatten_layers():
        own = vars(layer)
        for variable in own.get("_non_trainable_variables", own.get("_non_trainable_weights", ())):
            if _STATISTIC_PATTERN.fullmatch(variable.name.rpartition("/")[2]):
                kinds[id(variable)] = "statistic"
            elif layer.trainable:
                kinds[id(variable)] = "state" if _assigns_variables(type(layer)) else "constant"
    kinds |= {id(variable): "parameter" for variable in model.trainable_weights}
    return [kinds.get(id(variable), "frozen") for variable in model.weights]


def _assigns_variables(layer_class: type) -> bool:
    """Return whether `call`, or a method or function that it names, names an assignment."""
    pending = [vars(base).get("call") for base in layer_class.__mro__]
    visited = set()
    while pending:
        function = inspect.unwrap(candidate) if (candidate := pending.pop()) else None
        if not inspect.isfunction(function) or function in visited:
            continue
        visited.add(function)
        names = set(_list_code_names(function.__code__)) - {"build"}
        if not names.isdisjoint(_ASSIGNMENTS):
            return True
        pending += [vars(base).get(name) for base in layer_class.__mro__ for name in names]
        pending += filter(inspect.isfunction, map(function.__globals__.get, names))
    return False


def _list_code_names(code: Any) -> Iterator[str]:
    yield from code.co_names
    for constant in filter(inspect.iscode, code.co_consts):
        yield from _list_code_names(constant)


def list_explicit_names(model: Any) -> set[str]:
    """Return the names of layers and variables that Keras has not generated from their class."""
    names = set()
    for owner in (*model._flatten_layers(), *model.weights):
        class_names = {base.__name__.replace("_", "").lower() for base in type(owner).__mro__}
        stem = re.sub(r"_\d+$|_", "", owner.name)
        # Keras adds a prefix under `Bidirectional`, and Keras 2 for a private class.
        if class_names.isdisjoint({stem, re.sub("^(forward|backward|private)", "", stem)}):
            names.add(owner.name)
    return names


def list_reordered_variables(model: Any) -> list[list[Any]]:
    """Return the variables of each layer that lists the frozen ones of its sublayers last.

    Every layer of Keras 2 does, unless it is a model.
    """
    return [
        layer.weights
        for layer in model._flatten_layers()
        if "_non_trainable_weights" in vars(layer) and not hasattr(layer, "predict_on_batch")
    ]


def list_wrapped_moments(model: Any) -> list[tuple[Any, Any]]:
    """Return each mean and variance in the state of a `FlaxLayer`. Keras only numbers them."""
    # The name of the class would not do: on the JAX backend, every layer has a base `JaxLayer`.
    layers = [layer for layer in model._flatten_layers() if hasattr(layer, "call_fn")]
    trees, moments = [getattr(layer, "state", None) for layer in layers], []
    while trees:
        if isinstance(tree := trees.pop(), Mapping):
            trees += tree.values()
            if "mean" in tree and "var" in tree:
                moments.append((tree["mean"], tree["var"]))
        elif isinstance(tree, list | tuple):
            trees += tree
    return moments


def list_wrapped_modules(model: Any) -> dict[str, Any]:
    """Return the PyTorch module of each `TorchModuleWrapper`, by the prefix of its names."""
    wrappers = [
        layer
        for layer in model._flatten_layers()
        if any(base.__name__ == "TorchModuleWrapper" for base in type(layer).__mro__)
    ]
    return {f"torch_module_{index}/": layer.module for index, layer in enumerate(wrappers)}
