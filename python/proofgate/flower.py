"""Runs an unchanged Flower client as a bank. Needs the extra `proofgate[flower]`."""

import logging
import math
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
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
from flwr.common import (
    Code,
    EvaluateIns,
    FitIns,
    GetParametersIns,
    MessageTypeLegacy,
    Status,
    ndarrays_to_parameters,
    parameters_to_ndarrays,
)
from flwr.compat.common import recorddict_compat
from numpy.typing import NDArray

from proofgate._constants import has_changed
from proofgate._flower_keras import check_client_layers, record_keras_calls
from proofgate._flower_mods import adapt_mods
from proofgate._kept import LoadHistory
from proofgate._loading import check_patterns
from proofgate._names import format_names, list_patterns, matches_pattern
from proofgate._outgoing import select_shared_tensors
from proofgate._precision import find_training_dtypes, parse_dtype, round_array
from proofgate._sources import Source, list_positions, read_source
from proofgate.bank import Bank
from proofgate.errors import InvalidTensorError, ProofgateError
from proofgate.model import Model
from proofgate.receipt import Receipt

_Config: TypeAlias = Mapping[str, bool | int | float | str]
_Arrays: TypeAlias = dict[str, NDArray[Any]]
_Metrics: TypeAlias = dict[str, Any]

_logger = logging.getLogger("proofgate")


def run_client(
    bank: Bank,
    client: ClientApp | Client | NumPyClient,
    *,
    task: str = "default",
    round_count: int | None = None,
    train_config: _Config | None = None,
    evaluate_config: _Config | None = None,
    node_config: _Config | None = None,
    run_config: _Config | None = None,
    tensor_names: Sequence[str] | None = None,
    keep_statistics: bool = False,
    skip: Sequence[str] = (),
    reset: Sequence[str] = (),
    training_dtype: Any = None,
    training_metrics: Sequence[str] = ("*train*",),
) -> list[Receipt]:
    """Train with `client` in `round_count` rounds of `task`, or in all, and return the receipts.

    Each round sends the train message of Flower's FedAvg. Its config has the task's attached
    settings, then `train_config`, which overrides them, and "server-round".
    If the operator has declared metrics, the evaluate message comes first, and the declared ones
    among its metrics are reported; none if it fails. Those of the train reply are added if their
    names match a pattern in `training_metrics`, or if the client has no evaluation. `node_config`
    and `run_config` go into the `Context`. With `keep_statistics`, the client gets its own running
    statistics back, until the operator replaces the model.

    The client also gets its own arrays back if they are local, or match a pattern in `skip`; they
    are not submitted. Its changes of frozen arrays raise `InvalidTensorError`, unless they match a
    pattern in `reset`, which discards them. `training_dtype` is as in `Round.submit`.

    The number of examples does not set the bank's weight. A round is logged and skipped if the
    client fails, has 0 examples or diverges, and if the submission is refused or fails.

    Arrays have the order and the dtypes of the initial model. If that came from a file, which has
    no order, a client that exchanges lists needs `tensor_names`, such as `list(state_dict)`.
    """
    app = client if isinstance(client, ClientApp) else ClientApp(lambda context: client.to_client())
    arrays_before_noise: list[Array] = []
    app = adapt_mods(app, train_config or {}, arrays_before_noise)
    context = Context(0, bank.id, dict(node_config or {}), RecordDict(), dict(run_config or {}))
    kept_arrays: _Arrays = {}
    skip, reset, dtype_name = list_patterns(skip), list_patterns(reset), parse_dtype(training_dtype)
    options = {} if training_dtype is None else {"training_dtype": training_dtype}
    history = LoadHistory()
    evaluated_names: set[str] = set()
    omitted_names: set[str] = set()  # The training metrics that have had their warning.
    renamed_names: set[str] = set()  # Those whose name in a reply has matched `skip`.
    receipts = []
    for training_round in bank.iterate_rounds(round_count, task=task):
        model, number = training_round.model, training_round.number
        model._directory = None  # The client trains these arrays, whatever other processes load.
        settings = training_round.settings
        order = _find_order(model, tensor_names)
        arrays = model.convert_to_initial_dtypes()
        kept_names = history.select_kept_names(model._native, model._origin, keep_statistics)
        history.record_load(model._native, model._origin, model)
        check_patterns(skip, list(model))
        skipped_names = {it for it in model if matches_pattern(it, skip) or it in renamed_names}
        _check_skipped_ties(model, skipped_names)
        own_names = model._matcher.private_names | skipped_names
        kept_arrays = {
            name: array
            for name, array in kept_arrays.items()
            if name in own_names or (name in kept_names and array.shape == arrays[name].shape)
        }
        arrays |= kept_arrays
        arrays = {name: arrays[name] for name in order or model}
        exchange = _Exchange(app, context, number, arrays, order)
        if new_names := own_names - kept_arrays.keys():
            try:
                own_arrays = exchange.fetch_own_arrays()
            except _NoResultError as error:
                _log_failure(f"round {number} is skipped", error)
                continue
            arrays |= {name: own_arrays[name] for name in new_names & own_arrays.keys()}
        evaluation: _Metrics | None = {}
        has_evaluation = False
        if training_round.metric_ranges:
            try:
                evaluation = exchange.evaluate({**settings, **(evaluate_config or {})})
                has_evaluation, evaluation = evaluation is not None, evaluation or {}
            except _NoResultError as error:
                _log_failure(f"round {number} gets no metrics", error)
                evaluation = None
            evaluated_names.update(evaluation or ())
        arrays_before_noise.clear()
        try:
            with record_keras_calls(model) as keras_calls:
                reply, metrics = exchange.train({**settings, **(train_config or {})})
            matches = model._matcher.match_source(read_source(reply))
            trained = {matches.get(name, name): array for name, array in reply.items()}
            _check_divergence(model, trained)
        except _NoResultError as error:
            _log_failure(f"round {number} is skipped", error)
            continue
        # Noise, as from LocalDpMod, can take a small variance below 0.
        for name in trained.keys() & model._native.list_spread_names():
            trained[name] = np.asarray(np.maximum(trained[name], 0))
        # What is never submitted needs no noise, which would accumulate in it.
        exact = trained
        if len(arrays_before_noise) == len(trained):
            exact = dict(zip(trained, (it.numpy() for it in arrays_before_noise), strict=True))
        check_client_layers(model, order, keras_calls, list(exact.values()))
        renamed_names |= {name for it, name in matches.items() if matches_pattern(it, skip)}
        skipped_names |= renamed_names & model.keys()
        _check_skipped_ties(model, skipped_names)
        reset_names = {name for it, name in matches.items() if matches_pattern(it, reset)}
        _check_frozen_arrays(model, exact, [*reset, *reset_names, *skipped_names])
        unknown_names = [name for name in exact if name not in model]
        extra_names = [name for name in unknown_names if matches_pattern(name, skip)]
        known = {name: name for name in matches.values()}
        shared = select_shared_tensors(
            model._matcher, Source(exact), known, skipped_names, extra_names, False
        )
        own_names |= skipped_names | _list_names(model, "local")
        statistics = _list_names(model, "statistic") if keep_statistics else set()
        kept_arrays = {name: trained[name] for name in statistics & trained.keys()}
        kept_arrays |= {name: exact[name] for name in own_names & exact.keys()}
        # A reply that omits one of the client's own arrays has not changed it.
        kept_arrays = {name: arrays[name] for name in own_names} | kept_arrays
        trained = {it: trained[it] for it in [*shared, *unknown_names] if it not in extra_names}
        frozen_names = _list_names(model, "frozen") & trained.keys()
        unchanged_names = own_names | {
            name for name in frozen_names if trained[name].shape == model[name].shape
        }
        changed = {name: array for name, array in trained.items() if name not in unchanged_names}
        # A score on the training rows must not stand in for a missing one on held-out rows.
        metrics = {name: metrics[name] for name in metrics.keys() - evaluated_names}
        for name in sorted(metrics.keys() & training_round.metric_ranges) if has_evaluation else ():
            if not matches_pattern(name, list_patterns(training_metrics)):
                del metrics[name]
                if name not in omitted_names:
                    omitted_names.add(name)
                    _logger.warning(
                        'metric "%s" is not reported, since only the training has returned it;'
                        " if it is meant to describe the training, list it in training_metrics",
                        name,
                    )
        metrics = {} if evaluation is None else metrics | evaluation
        metrics = _select_metrics(metrics, training_round.metric_ranges)
        try:
            weights = trained | _remove_rounding(
                model, arrays, _average_ties(model, changed), dtype_name
            )
            # These come last, so that no correction can mix the client's own values into them.
            weights |= {name: model[name] for name in sorted(unchanged_names)}
            receipts.append(training_round.submit(weights, metrics, **options))
        except InvalidTensorError:
            raise  # The client does not match the model, so every round would fail.
        except ProofgateError as error:
            _logger.warning("round %d has no receipt: %s", number, error)
    return receipts


class _NoResultError(Exception):
    """A reply that Flower's server would leave out of the round."""


def _log_failure(consequence: str, error: _NoResultError) -> None:
    _logger.warning("%s: the Flower client %s", consequence, error, exc_info=error.__cause__)


def _check_divergence(model: Model, trained: _Arrays) -> None:
    for name, array in trained.items():
        # A frozen tensor can be an attention mask, which has infinite values.
        is_checked = name in model and model.get_role(name) != "frozen" and array.dtype.kind == "f"
        if is_checked and not np.all(np.abs(array) <= np.finfo(np.float32).max):
            raise _NoResultError(f'diverged: tensor "{name}" is not finite in float32')


def _list_names(model: Model, role: str) -> set[str]:
    return {name for name in model if model.get_role(name) == role}


def _check_skipped_ties(model: Model, skipped_names: set[str]) -> None:
    """The arrays of a reply have no common memory, and noise can hide that they are equal."""
    sources = {model._matcher.get_tie_source(name): name for name in sorted(skipped_names)}
    for name in model:
        if name not in skipped_names and (
            other := sources.get(model._matcher.get_tie_source(name))
        ):
            raise InvalidTensorError(
                f'the model ties tensor "{name}", which is shared with the other banks, to'
                f' "{other}", which is skipped; pass both as skip, or neither'
            )


def _check_frozen_arrays(model: Model, arrays: _Arrays, patterns: Sequence[str]) -> None:
    names = (name for name in arrays if name in model and not matches_pattern(name, patterns))
    if changed_names := [name for name in names if has_changed(model._matcher, name, arrays[name])]:
        raise InvalidTensorError(
            f"the Flower client has changed {format_names(changed_names)}, which the model has as"
            " frozen. Pass these names to run_client as skip to keep the client's values, or as"
            " reset to discard the changes in every round"
        )


def _average_ties(model: Model, trained: _Arrays) -> _Arrays:
    """Give all names of a tied tensor their mean. LocalDpMod adds other noise to each of them."""
    groups: dict[str, list[str]] = {}
    for name, array in trained.items():
        if name in model and model.get_role(name) != "frozen" and array.dtype.kind == "f":
            groups.setdefault(model._matcher.get_tie_source(name), []).append(name)
    averaged = dict(trained)
    for names in groups.values():
        first, *others = arrays = [trained[name] for name in names]
        has_one_shape = all(array.shape == first.shape for array in others)
        if has_one_shape and not all(np.array_equal(array, first) for array in others):
            averaged |= dict.fromkeys(names, np.asarray(np.mean(arrays, 0, "f8"), first.dtype))
    return averaged


def _remove_rounding(
    model: Model, sent: _Arrays, trained: _Arrays, dtype_name: str | None
) -> _Arrays:
    """Add the client's change to `model` for each array that it got in float16 and has widened."""
    widened = {
        name: array
        for name, array in trained.items()
        if model.is_trained(name)
        and sent[name].shape == array.shape
        and array.dtype in (np.float32, np.float64)
    }
    dtypes = find_training_dtypes(widened, sent.get, dtype_name, refuses_constants=True)
    return trained | {
        name: array.astype("f8") - round_array(sent[name], dtypes.get(name, "F16")) + model[name]
        for name, array in widened.items()
        if sent[name].dtype == np.float16
    }


def _select_metrics(metrics: _Metrics, ranges: Mapping[str, object]) -> dict[str, float]:
    """Leave out what cannot be averaged, such as the NaN of a ROC-AUC without positive rows."""
    numbers = {name: metrics[name] for name in ranges if isinstance(metrics.get(name), int | float)}
    return {name: value for name, value in numbers.items() if math.isfinite(value)}


def _find_order(model: Model, tensor_names: Sequence[str] | None) -> list[str] | None:
    """Return the names in the client's order, or None if the order is unknown."""
    if tensor_names is None:
        return model.order
    if sorted(tensor_names) != sorted(model):
        raise InvalidTensorError(
            f"tensor_names is {list(tensor_names)}; expected each of {list(model)} once"
        )
    return list(tensor_names)


@dataclass(frozen=True)
class _Exchange:
    """The messages of one round, in Flower's message API or in its older API of lists."""

    app: ClientApp
    context: Context
    round_number: int
    arrays: _Arrays
    order: list[str] | None

    def train(self, config: _Config) -> tuple[_Arrays, _Metrics]:
        if self._has_client_function():
            instruction = FitIns(self._encode_list(), self._complete_config(config))
            content = recorddict_compat.fitins_to_recorddict(instruction, keep_input=False)
            reply = self._send(MessageType.TRAIN, content)
            result = recorddict_compat.recorddict_to_fitres(reply, keep_input=False)
            if result.status.code == Code.FIT_NOT_IMPLEMENTED:
                raise ProofgateError(f"the Flower client failed: {result.status.message}")
            _check_result(result.status, result.num_examples)
            values = parameters_to_ndarrays(result.parameters)
            names = self._require_order(len(values))
            return dict(zip(names, values, strict=True)), dict(result.metrics)

        if "train.default" not in self.app._registered_funcs:
            raise ProofgateError("the Flower ClientApp has no function with @app.train()")
        reply = self._send(MessageType.TRAIN, self._encode_message(config))
        metrics = _read_metrics(reply)
        records = list(reply.array_records.values())
        if len(records) != 1:
            raise ProofgateError(f"the Flower reply has {len(records)} ArrayRecords; expected 1")
        names = list(records[0])
        if names == list_positions(len(names)):
            names = self._require_order(len(names))
        return dict(zip(names, records[0].to_numpy_ndarrays(), strict=True)), metrics

    def evaluate(self, config: _Config) -> _Metrics | None:
        """Return None if the client has no function for evaluation."""
        if self._has_client_function():
            instruction = EvaluateIns(self._encode_list(), self._complete_config(config))
            content = recorddict_compat.evaluateins_to_recorddict(instruction, keep_input=False)
            reply = self._send(MessageType.EVALUATE, content)
            result = recorddict_compat.recorddict_to_evaluateres(reply)
            if result.status.code == Code.EVALUATE_NOT_IMPLEMENTED:
                return None
            _check_result(result.status, result.num_examples)
            return {"loss": result.loss, **result.metrics}

        if "evaluate.default" not in self.app._registered_funcs:
            return None
        return _read_metrics(self._send(MessageType.EVALUATE, self._encode_message(config)))

    def fetch_own_arrays(self) -> _Arrays:
        """Return the arrays that the client has before its first round, if it can tell them."""
        if not self._has_client_function():
            return {}
        content = recorddict_compat.getparametersins_to_recorddict(GetParametersIns({}))
        reply = self._send(MessageTypeLegacy.GET_PARAMETERS, content)
        result = recorddict_compat.recorddict_to_getparametersres(reply, keep_input=False)
        if not (values := parameters_to_ndarrays(result.parameters)):
            return {}
        return dict(zip(self._require_order(len(values)), values, strict=True))

    def _has_client_function(self) -> bool:
        # Flower has no public way to tell which functions an app has.
        return self.app._call is not None

    def _complete_config(self, config: _Config) -> dict[str, Any]:
        return {**config, "server-round": self.round_number}

    def _encode_list(self) -> Any:
        names = self._require_order(len(self.arrays))
        return ndarrays_to_parameters([self.arrays[name] for name in names])

    def _encode_message(self, config: _Config) -> RecordDict:
        record = ArrayRecord({name: Array(array) for name, array in self.arrays.items()})
        return RecordDict({"arrays": record, "config": ConfigRecord(self._complete_config(config))})

    def _require_order(self, array_count: int) -> list[str]:
        if self.order is None:
            raise InvalidTensorError(
                "the client exchanges a list of arrays, but the model does not record the order of"
                " its tensors; pass their order as tensor_names"
            )
        if array_count != len(self.order):
            raise InvalidTensorError(
                f"the client returned {array_count} arrays; expected {len(self.order)}"
            )
        return self.order

    def _send(self, message_type: str, content: RecordDict) -> RecordDict:
        metadata = Metadata(
            run_id=self.context.run_id,
            message_id=f"round-{self.round_number}-{message_type}",
            src_node_id=0,
            dst_node_id=self.context.node_id,
            reply_to_message_id="",
            group_id=str(self.round_number),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=message_type,
        )
        try:
            reply = self.app(make_message(metadata, content), self.context)
        except Exception as error:  # Flower's SuperNode turns any exception into an error reply.
            raise _NoResultError(f"raised {error!r}") from error
        if reply.has_error():
            raise _NoResultError(f"failed: {reply.error.reason}")
        return reply.content


def _check_result(status: Status, example_count: int) -> None:
    if status.code != Code.OK:
        raise _NoResultError(f"failed: {status.message}")
    _check_example_count(example_count)


def _check_example_count(example_count: object) -> None:
    if example_count == 0:
        raise _NoResultError("has 0 examples")


def _read_metrics(reply: RecordDict) -> _Metrics:
    records = reply.metric_records.values()
    metrics = {name: value for record in records for name, value in record.items()}
    _check_example_count(metrics.get("num-examples", metrics.get("num_examples")))
    return metrics
