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


def find_wrapped_state(model: Any) -> tuple[list[Any], list[tuple[Any, Any]]]:
    """Return the state variables of each `FlaxLayer`, and those that are a mean and its variance.

    Keras only numbers them.
    """
    # The name of the class would not do: on the JAX backend, every layer has a base `JaxLayer`.
    layers = [layer for layer in model._flatten_layers() if hasattr(layer, "call_fn")]
    trees, variables, moments = [getattr(layer, "state", None) for layer in layers], [], []
    while trees:
        if isinstance(tree := trees.pop(), Mapping):
            trees += tree.values()
            if "mean" in tree and "var" in tree:
                moments.append((tree["mean"], tree["var"]))
        elif isinstance(tree, list | tuple):
            trees += tree
        else:
            variables.append(tree)
    return variables, moments


def list_tables(model: Any) -> list[Any]:
    """Return the variable of each `Embedding` layer, and the rows of its LoRA."""
    layers = (layer for layer in model._flatten_layers() if has_base_class(layer, "Embedding"))
    return [it for layer in layers for it in layer.weights if it.shape[:1] == (layer.input_dim,)]


def has_base_class(value: object, name: str) -> bool:
    return any(base.__name__ == name for base in type(value).__mro__)


def list_wrapped_modules(model: Any) -> dict[str, Any]:
    """Return the PyTorch module of each `TorchModuleWrapper`, by the prefix of its names."""
    wrappers = [it for it in model._flatten_layers() if has_base_class(it, "TorchModuleWrapper")]
    return {f"torch_module_{index}/": layer.module for index, layer in enumerate(wrappers)}
