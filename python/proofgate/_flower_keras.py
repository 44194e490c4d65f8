"""Checks the order of the layers of a Keras model inside a Flower client.

The client exchanges bare lists, so only its call of `set_weights` shows which layer gets an array.
"""

import functools
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from proofgate._keras_labels import check_label_order, label_variables
from proofgate.model import Model

_filled_layers: ContextVar[list[Any] | None] = ContextVar("filled_layers", default=None)
_wrapper_lock = threading.Lock()


@contextmanager
def check_filled_layers(model: Model, order: Sequence[str] | None) -> Iterator[None]:
    """Fail if the block passes the arrays in `order` to a Keras model that has another order."""
    labels = model._native.get_labels()
    if not (labels and order):
        yield
        return
    for keras in filter(None, map(sys.modules.get, ("keras", "tf_keras"))):
        with _wrapper_lock:
            _wrap_set_weights(keras.layers.Layer)
    layers: list[Any] = []
    token = _filled_layers.set(layers)
    try:
        yield
    finally:
        _filled_layers.reset(token)
    for layer in (it for it in layers if len(it.weights) == len(order)):
        own_labels = dict(label_variables(layer))
        local = {
            f"{index}/{it.name}": own_labels.get(id(it), "")
            for index, it in enumerate(layer.weights)
        }
        check_label_order(dict(zip(local, order, strict=True)), local, labels)


@functools.cache
def _wrap_set_weights(layer_class: Any) -> None:
    """The wrapper does nothing outside `check_filled_layers`."""
    set_weights: Callable[..., None] = layer_class.set_weights

    @functools.wraps(set_weights)
    def record_layer(layer: Any, *arguments: Any, **options: Any) -> None:
        set_weights(layer, *arguments, **options)
        if (layers := _filled_layers.get()) is not None:
            layers.append(layer)

    layer_class.set_weights = record_layer
