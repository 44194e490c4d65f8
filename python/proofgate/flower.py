"""Runs an unchanged Flower client as a bank. Needs the extra `proofgate[flower]`."""

import logging
import time
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

from flwr.app import (
    DEFAULT_TTL,
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
    MessageType,
    Metadata,
    RecordDict,
)
from flwr.app.message import make_message
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import Code, FitIns, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.common.recorddict_compat import fitins_to_recorddict, recorddict_to_fitres
from numpy.typing import NDArray

from proofgate.bank import Bank, Receipt, Round
from proofgate.errors import InvalidTensorError, LateError, ProofgateError
from proofgate.model import Model

_Config: TypeAlias = Mapping[str, bool | int | float | str]
_Arrays: TypeAlias = dict[str, NDArray[Any]]

_logger = logging.getLogger("proofgate")


def run_client(
    bank: Bank,
    client: ClientApp | Client | NumPyClient,
    *,
    round_count: int | None = None,
    train_config: _Config | None = None,
    node_config: _Config | None = None,
    run_config: _Config | None = None,
    tensor_names: Sequence[str] | None = None,
) -> list[Receipt]:
    """Train with `client` in `round_count` rounds, or in all, and return the receipts.

    Each round sends the train message of Flower's FedAvg, with `train_config` and "server-round".
    `node_config` and `run_config` go into the `Context`. The reported number of examples is
    ignored, because banks have equal weight. A missed deadline is logged and skipped.

    A client that exchanges lists of arrays needs their order: either the model's tensors are named
    "0", "1" and so on, or `tensor_names` lists them, as `list(module.state_dict())` does.
    """
    app = client if isinstance(client, ClientApp) else ClientApp(lambda context: client.to_client())
    context = Context(0, bank.id, dict(node_config or {}), RecordDict(), dict(run_config or {}))
    receipts = []
    # Excluded tensors, such as running statistics, stay with the bank from round to round.
    local_arrays: _Arrays = {}
    for training_round in bank.iterate_rounds(round_count):
        model = training_round.model
        order = _find_order(model, tensor_names)
        arrays = {name: local_arrays.get(name, model[name]) for name in order or model}
        config = {**(train_config or {}), "server-round": training_round.number}
        trained = _train(app, context, training_round, arrays, config, order)
        local_arrays = {name: trained[name] for name in trained if not model.is_trained(name)}
        try:
            receipts.append(training_round.submit(trained))
        except LateError as error:
            _logger.warning("%s", error)
    return receipts


def _list_positions(count: int) -> list[str]:
    return [str(index) for index in range(count)]


def _find_order(model: Model, tensor_names: Sequence[str] | None) -> list[str] | None:
    """Return the names in the client's order, or None if the order is unknown."""
    if tensor_names is not None:
        if sorted(tensor_names) != sorted(model):
            raise InvalidTensorError(
                f"tensor_names is {list(tensor_names)}; expected each of {list(model)} once"
            )
        return list(tensor_names)
    if set(model) == set(_list_positions(len(model))):
        return _list_positions(len(model))
    return list(model) if len(model) == 1 else None


def _require_order(order: list[str] | None, array_count: int) -> list[str]:
    if order is None:
        raise InvalidTensorError(
            "the client exchanges a list of arrays, but the model's tensors have names;"
            " pass their order as tensor_names"
        )
    if array_count != len(order):
        raise InvalidTensorError(f"the client returned {array_count} arrays; expected {len(order)}")
    return order


def _train(
    app: ClientApp,
    context: Context,
    training_round: Round,
    arrays: _Arrays,
    config: _Config,
    order: list[str] | None,
) -> _Arrays:
    # Flower has no public way to tell an app with a client_fn from one with message handlers.
    if app._call is not None:
        _require_order(order, len(arrays))
        instruction = FitIns(ndarrays_to_parameters(list(arrays.values())), dict(config))
        reply = _call_app(app, context, training_round, fitins_to_recorddict(instruction, True))
        result = recorddict_to_fitres(reply, keep_input=False)
        if result.status.code != Code.OK:
            raise ProofgateError(f"the Flower client failed: {result.status.message}")
        values = parameters_to_ndarrays(result.parameters)
        return dict(zip(_require_order(order, len(values)), values, strict=True))

    record = ArrayRecord({name: Array(array) for name, array in arrays.items()})
    content = RecordDict({"arrays": record, "config": ConfigRecord(dict(config))})
    records = list(_call_app(app, context, training_round, content).array_records.values())
    if len(records) != 1:
        raise ProofgateError(f"the Flower reply has {len(records)} ArrayRecords; expected 1")
    names = list(records[0])
    if names == _list_positions(len(names)):
        names = _require_order(order, len(names))
    return dict(zip(names, records[0].to_numpy_ndarrays(), strict=True))


def _call_app(
    app: ClientApp, context: Context, training_round: Round, content: RecordDict
) -> RecordDict:
    metadata = Metadata(
        run_id=context.run_id,
        message_id=f"round-{training_round.number}",
        src_node_id=0,
        dst_node_id=context.node_id,
        reply_to_message_id="",
        group_id=str(training_round.number),
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type=MessageType.TRAIN,
    )
    reply = app(make_message(metadata, content), context)
    if reply.has_error():
        raise ProofgateError(f"the Flower client failed: {reply.error.reason}")
    return reply.content
