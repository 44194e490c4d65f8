"""A bank and its rounds. Every call blocks, releases the GIL and can be interrupted by Ctrl-C."""

import atexit
import functools
import itertools
import json
import logging
import sys
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from proofgate import _native
from proofgate._kept import Origin
from proofgate._names import format_names
from proofgate._tensors import EncodedTensor, Weights, decode_tensor
from proofgate.errors import AlreadySubmittedError, InvalidTensorError, TaskFinishedError
from proofgate.model import Model
from proofgate.queries import Query
from proofgate.receipt import Clipping, Receipt

_logger = logging.getLogger("proofgate")
atexit.register(_native.await_logging_threads)


@dataclass(frozen=True)
class Report:
    """What the banks of a round reported, in sum. It is part of the round's certificate."""

    median_l2_norm: float
    """An estimate of the median L2 norm of the updates before clipping."""
    clipped_count: int
    """The number of banks whose update a bound changed."""
    metrics: dict[str, float]
    """The mean of each metric, unless no bank reported it, or only one of several.

    Banks evaluate the model from which the round starts, so these do not describe `RoundEnd.model`.
    """
    reporter_counts: dict[str, int]
    """The number of banks that reported each metric."""


def _parse_report(text: str) -> Report | None:
    if (report := json.loads(text)) is None:
        return None
    metrics = report["metrics"]
    return Report(
        report["median_l2_norm"],
        report["clipped_count"],
        {metric["name"]: metric["mean"] for metric in metrics if metric["mean"] is not None},
        {metric["name"]: metric["reporter_count"] for metric in metrics},
    )


def _convert_metrics(metrics: Mapping[str, float]) -> dict[str, float]:
    if not hasattr(metrics, "items"):
        raise InvalidTensorError(
            f"metrics is a {type(metrics).__name__}; expected a mapping from names to numbers"
        )
    values = {}
    for name, value in metrics.items():
        try:
            values[str(name)] = float(value)
        except (TypeError, ValueError, OverflowError, RuntimeError) as error:
            raise InvalidTensorError(
                f'metric "{name}" is {value!r:.80}; expected one number, or no entry'
            ) from error
    return values


def _create_model(native: _native.Model, origin: Origin) -> Model:
    return Model(native, origin, origin.bank.get_directory())


def _report_partial_statistics(
    round_number: int, variances: Mapping[str, NDArray[Any]], participant_count: int, model: Model
) -> None:
    """No variance is negative, so their mean is at least this bank's share of its own."""
    if names := [
        name
        for name, own in sorted(variances.items() if participant_count else ())
        # The factor and the offset cover the rounding of the published values.
        if (own.astype("f8") / participant_count > 2 * model._matcher.copy_array(name) + 1e-3).any()
    ]:
        _logger.warning(
            "round %d has published less than half of this bank's equal share of the variances %s,"
            " so they counted only in part; check the units of your features, or pass"
            " keep_statistics=True to keep your own",
            round_number,
            format_names(names),
        )


def _is_one_of_several_ranks() -> bool:
    module = sys.modules.get("torch.distributed.distributed_c10d")
    return module is not None and module.is_initialized() and module.get_world_size() > 1


@functools.cache
def _warn_about_own_clock() -> None:
    _logger.warning(
        "training_seconds differs between the ranks of torch.distributed; if their steps make"
        " collective calls, end the loop with training_round.should_stop() on all of them"
    )


@dataclass(frozen=True)
class RoundEnd:
    """The verified end of a round."""

    model: Model
    """The model after the round. An abort leaves it unchanged, unless an operator replaced it."""
    participant_count: int
    """The number of updates in the model; 0 if the round was aborted."""
    abort_reason: str | None
    """Why the round was aborted, which voids its receipts; None if it was published."""
    report: Report | None = None
    """None if the round was aborted, or its settings have no report."""


class Round:
    """A round that the bank can take part in.

    `model` is the model to train from. `l2_bound` and `coordinate_bound` limit the update, which is
    the trained weights minus `model`. `metric_ranges` has the minimum and the maximum of each
    metric that the operator has declared.
    """

    def __init__(self, native: _native.Round, bank: _native.Bank) -> None:
        self._native, self._bank = native, bank
        self._end: RoundEnd | None = None
        self._variances: dict[str, NDArray[Any]] = {}
        self.number = native.get_number()
        self.model = _create_model(native.get_model(), Origin(bank, self.number - 1, native))
        self.l2_bound, self.coordinate_bound = native.get_bounds()
        self.metric_ranges = native.get_metric_ranges()

    def __repr__(self) -> str:
        return f"Round(number={self.number}, model={self.model!r})"

    @functools.cached_property
    def settings(self) -> dict[str, bool | int | float | str]:
        """The verified values of `operator attach --set`. The first access may call the service."""
        return self._native.fetch_attachments()[0]

    @functools.cached_property
    def files(self) -> dict[str, bytes]:
        """The verified contents of each `operator attach --file`, by file name."""
        return self._native.fetch_attachments()[1]

    @property
    def remaining_seconds(self) -> float:
        """The time until the deadline, which the service may extend."""
        return self._native.get_remaining_seconds()

    @property
    def training_seconds(self) -> float:
        """The time until training should stop, or 0.

        It leaves the time that this bank needs to prove and upload an update, and a margin for one
        outage: 15 s, or a quarter of the round if that is less. It is this process's own time,
        so ranks of `torch.distributed` end their loop with `should_stop`.
        """
        if _is_one_of_several_ranks():
            _warn_about_own_clock()
        return self._native.get_training_seconds()

    def should_stop(self, group: Any = None) -> bool:
        """Return whether `training_seconds` is 0, here or on another rank of `torch.distributed`.

        With several ranks this is a collective call, which every rank of the process group `group`
        must make at the same point. By default those are all ranks.
        """
        answers = [self._native.get_training_seconds() == 0]
        if _is_one_of_several_ranks():
            distributed, own_answer = sys.modules["torch.distributed"], answers[0]
            answers *= distributed.get_world_size(group)
            distributed.all_gather_object(answers, own_answer, group)
        return any(answers)

    @property
    def silence_timeout_seconds(self) -> float:
        """The least time after the deadline for which the round awaits a silent upload."""
        return self._native.get_silence_timeout_seconds()

    @property
    def upload_limit_seconds(self) -> float:
        """The time after the deadline by which a slow upload must be able to finish."""
        return self._native.get_upload_limit_seconds()

    def submit(
        self,
        weights: Weights,
        metrics: Mapping[str, float] | None = None,
        *,
        training_dtype: Any = None,
    ) -> Receipt:
        """Clip, mask, prove and send the difference between `weights` and `model`.

        `weights` is the trained module or Keras model, or its tensors by name or as a list. They
        must have been trained from `model`.
        `metrics` has this bank's values of any of `metric_ranges`; only their means are revealed.
        `training_dtype`, such as "bfloat16", is that of weights that were widened after training.
        For master weights of a 16-bit module, it is that of the values from which they started.

        A round has one submission per bank. A call with the same weights returns the same receipt,
        whatever its metrics, and one with other weights raises `AlreadySubmittedError`. Also raises
        `InvalidTensorError`, `RefusedError`, `OutcomeUnknownError` or `ServiceTimeoutError`.
        """
        return self._submit_tensors(self.model._encode_trained(weights, training_dtype), metrics)

    def _submit_tensors(
        self, tensors: list[EncodedTensor] | None, metrics: Mapping[str, float] | None
    ) -> Receipt:
        values = _convert_metrics({} if metrics is None else metrics)
        digest, path, clipping, conflict = self._native.submit(tensors, values)
        receipt = Receipt(self.number, digest, Path(path), clipping and Clipping(*clipping))
        if conflict is not None:
            raise AlreadySubmittedError(conflict, receipt)
        names = set(self.model._native.list_spread_names())
        self._variances = {it[0]: decode_tensor(*it) for it in tensors or () if it[0] in names}
        return receipt

    def _take_variances(self) -> dict[str, NDArray[Any]]:
        """Return the running variances that have a receipt, only once."""
        variances, self._variances = self._variances, {}
        return variances

    def report_metrics(self, metrics: Mapping[str, float]) -> Receipt:
        """Submit `metrics` without training. The bank counts as a zero in the mean update."""
        return self._submit_tensors(None, metrics)

    def await_end(self) -> RoundEnd:
        """Wait until the round is published or aborted."""
        if self._end is None:
            model, participant_count, abort_reason, report = self._native.await_end()
            next_model = _create_model(
                model, Origin(self._bank, self.number, is_joined_round_end=True)
            )
            variances = self._take_variances()
            _report_partial_statistics(self.number, variances, participant_count, next_model)
            self._end = RoundEnd(next_model, participant_count, abort_reason, _parse_report(report))
        return self._end


class Bank:
    """A member bank, configured by the `bank.toml` at `config_path`.

    `task` names one of the cluster's models, or raises `UnknownTaskError`. One bank can train
    several tasks at once, with one thread for each.
    """

    def __init__(self, config_path: str | PathLike[str]) -> None:
        self._native = _native.Bank(config_path)
        self._tasks = {"default": self._native}
        self.id = self._native.get_id()

    def _select_task(self, name: str) -> _native.Bank:
        if name in self._tasks:
            return self._tasks[name]
        # If two threads select one task at once, both get the first result.
        return self._tasks.setdefault(name, self._native.select_task(name))

    def await_next_round(self, *, task: str = "default") -> Round:
        """Wait for an open round that this bank has not joined yet, or raise `TaskFinishedError`.

        A submission that is unfinished, even from a process that crashed, is completed first.
        """
        native = self._select_task(task)
        return Round(native.await_next_round(), native)

    def iterate_rounds(
        self, round_count: int | None = None, *, task: str = "default"
    ) -> Iterator[Round]:
        """Yield `round_count` rounds, or all until the task is finished.

        Awaits the end of each, and logs an abort. A bank that has fallen behind continues with the
        open round.
        """
        number, variances, participant_count = 0, dict[str, Any](), 0
        for _ in itertools.count() if round_count is None else range(round_count):
            try:
                training_round = self.await_next_round(task=task)
            except TaskFinishedError:
                return
            if training_round.number == number + 1:
                _report_partial_statistics(
                    number, variances, participant_count, training_round.model
                )
            yield training_round
            participant_count, reason = training_round._native.await_result()
            number, variances = training_round.number, training_round._take_variances()
            if reason is not None:
                _logger.warning("round %d was aborted: %s", training_round.number, reason)

    def await_query(self, *, task: str = "queries", after: int = 0) -> Query:
        """Wait for an open query that this bank has not answered, in a round later than `after`."""
        if task not in self._tasks:
            self._tasks.setdefault(task, self._native.await_query_task(task))
        return Query(self._tasks[task].await_query(after + 1))

    def iterate_queries(self, *, task: str = "queries") -> Iterator[Query]:
        """Yield each query once, until the task is finished."""
        round_number = 0
        while True:
            try:
                query = self.await_query(task=task, after=round_number)
            except TaskFinishedError:
                return
            round_number = query.round_number
            yield query

    def answer_query(self, dataframe: Any, *, task: str = "queries") -> Receipt:
        """Wait for an open query for statistics, and call `Query.answer`. It skips other kinds."""
        return self._await_query_of_kind("stats", task).answer(dataframe)

    def _await_query_of_kind(self, kind: str, task: str) -> Query:
        query = self.await_query(task=task)
        while query.kind != kind:
            query = self.await_query(task=task, after=query.round_number)
        return query

    def fetch_model(self, round_number: int | None = None, *, task: str = "default") -> Model:
        """Download the model after `round_number`; by default the latest. 0 is the initial one."""
        native = self._select_task(task)
        model, ended_round = native.fetch_model(round_number)
        return _create_model(model, Origin(native, ended_round))
