"""Reads the reply of a Flower client before `LocalDpMod` adds its noise to every array."""

import copy
import inspect
from collections.abc import Callable
from typing import TypeAlias

from flwr.app import Array, Context, Message
from flwr.clientapp import ClientApp

_Handler: TypeAlias = Callable[[Message, Context], Message]


def record_arrays_before_noise(app: ClientApp, arrays: list[Array]) -> ClientApp:
    """Return a copy of `app` that stores in `arrays` those that `LocalDpMod` gets in a reply."""
    app = copy.copy(app)
    if app._call is not None:
        app._call = _insert_recorder(app._call, arrays)
    handlers = app._registered_funcs.items()
    app._registered_funcs = {name: _insert_recorder(handler, arrays) for name, handler in handlers}
    return app


def _insert_recorder(handler: _Handler, arrays: list[Array]) -> _Handler:
    # Flower keeps the mods of a function only in a chain of closures.
    if not inspect.isfunction(handler) or handler.__code__.co_freevars != ("_ffn", "_mod"):
        return handler
    inner_handler, mod = (cell.cell_contents for cell in handler.__closure__ or ())
    call_next = _insert_recorder(inner_handler, arrays)

    def record_reply(message: Message, context: Context) -> Message:
        reply = call_next(message, context)
        if reply.has_content() and not arrays:
            records = reply.content.array_records.values()
            arrays.extend(array for record in records for array in record.values())
        return reply

    # Each of Flower's two APIs has a class of this name.
    adds_noise = any(base.__name__ == "LocalDpMod" for base in type(mod).__mro__)
    return lambda message, context: mod(message, context, record_reply if adds_noise else call_next)
