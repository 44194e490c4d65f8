"""Adapts the mods of a Flower client to a service that is not Flower's server."""

import copy
import inspect
from collections.abc import Callable, Collection
from typing import TypeAlias

from flwr.app import Array, Context, Message
from flwr.client.mod import secagg_mod, secaggplus_mod
from flwr.clientapp import ClientApp

from proofgate.errors import ProofgateError

_Handler: TypeAlias = Callable[[Message, Context], Message]


def adapt_mods(app: ClientApp, config_keys: Collection[str], arrays: list[Array]) -> ClientApp:
    """Return a copy of `app` without Flower's secure aggregation, which the masks replace.

    The copy stores in `arrays` those that `LocalDpMod` gets in a reply, before it adds its noise.
    """

    def adapt_handler(handler: _Handler) -> _Handler:
        # Flower keeps the mods of a function only in a chain of closures.
        if not inspect.isfunction(handler) or handler.__code__.co_freevars != ("_ffn", "_mod"):
            return handler
        inner_handler, mod = (cell.cell_contents for cell in handler.__closure__ or ())
        call_next = adapt_handler(inner_handler)
        if mod in (secagg_mod, secaggplus_mod):
            return call_next
        # Each of Flower's two APIs has its own mods under these names.
        if mod.__module__.endswith(".mod.centraldp_mods") and "clipping_norm" not in config_keys:
            raise ProofgateError(
                f"{mod.__name__} needs a server that sends clipping_norm and adds noise, and this"
                " service adds none; use LocalDpMod, or pass clipping_norm in train_config to clip"
                " without noise"
            )
        adds_noise = any(base.__name__ == "LocalDpMod" for base in type(mod).__mro__)

        def record_reply(message: Message, context: Context) -> Message:
            reply = call_next(message, context)
            if adds_noise and reply.has_content() and not arrays:
                records = reply.content.array_records.values()
                arrays.extend(array for record in records for array in record.values())
            return reply

        return lambda message, context: mod(message, context, record_reply)

    app = copy.copy(app)
    if app._call is not None:
        app._call = adapt_handler(app._call)
    app._registered_funcs = {name: adapt_handler(it) for name, it in app._registered_funcs.items()}
    return app
