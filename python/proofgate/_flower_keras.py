"""Checks the order of the layers of a Keras model inside a Flower client.

The client exchanges bare lists. Its model is the one that got the list through `set_weights`, or
else any whose weights are the arrays of its reply.
"""

import functools
import gc
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import numpy as np

from proofgate._keras_labels import check_label_order, label_variables
from proofgate.model import Model

_calls: ContextVar[list[tuple[str, Any]] | None] = ContextVar("keras_calls", default=None)
_wrapper_lock = threading.Lock()


@contextmanager
def record_keras_calls(model: Model) -> Iterator[list[tuple[str, Any]]]:
    """Yield a list of the layers that the block fills, and of the models that it may drop."""
    for keras in _list_keras_packages() if model._matcher.labels else ():
        with _wrapper_lock:
            _wrap_method(keras.layers.Layer, "set_weights")
            _wrap_method(keras.Model, "__init__")
    calls: list[tuple[str, Any]] = []
    token = _calls.set(calls)
    try:
        yield calls
    finally:
        _calls.reset(token)


def check_client_layers(
    model: Model, order: Sequence[str] | None, calls: list[tuple[str, Any]], reply: Sequence[Any]
) -> None:
    """Fail if the client's Keras model has another order than `order`. It empties `calls`."""
    model_classes = tuple(keras.Model for keras in _list_keras_packages())
    if not (model._matcher.labels and order and model_classes):
        return
    layers = [it for name, it in calls if name == "set_weights" and len(it.weights) == len(order)]
    if not layers:
        # `isinstance` would evaluate lazy proxies.
        models = (it for it in gc.get_objects() if issubclass(type(it), model_classes))
        layers = [it for it in models if _has_weights(it, reply)]
    calls.clear()
    for layer in layers:
        names = {id(it): f"{index}/{it.name}" for index, it in enumerate(layer.weights)}
        labels, full_labels = (
            {names[key]: it for key, it in label_variables(layer, is_full=is_full) if key in names}
            for is_full in (False, True)
        )
        matches = dict(zip(names.values(), order, strict=True))
        check_label_order(matches, labels, full_labels, model._matcher.labels)


def _list_keras_packages() -> list[Any]:
    return list(filter(None, map(sys.modules.get, ("keras", "tf_keras"))))


def _has_weights(keras_model: Any, arrays: Sequence[Any]) -> bool:
    try:
        shapes = [tuple(it.shape) for it in keras_model.weights]
        weights = keras_model.get_weights() if shapes == [it.shape for it in arrays] else None
    except Exception:  # Any model of the process is a candidate, even one that is not built.
        return False
    return weights is not None and all(map(np.array_equal, weights, arrays))


@functools.cache
def _wrap_method(layer_class: Any, name: str) -> None:
    """The wrapper does nothing outside `record_keras_calls`."""
    method: Callable[..., None] = getattr(layer_class, name)

    @functools.wraps(method)
    def record_layer(self: Any, *args: Any, **kwargs: Any) -> None:
        method(self, *args, **kwargs)
        if (calls := _calls.get()) is not None:
            calls.append((name, self))

    setattr(layer_class, name, record_layer)
