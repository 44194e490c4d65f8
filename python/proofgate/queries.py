"""Queries: sums over the banks' records that change no model. See docs/queries.md."""

import functools
import json
from dataclasses import dataclass
from datetime import timedelta
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from proofgate import _native
from proofgate._columns import read_column, select_column
from proofgate.model import Model
from proofgate.reader import PromotedModel
from proofgate.receipt import Receipt


class Query:
    """An open query. `kind` is "stats", "evaluation", "vector" or "trees"; see `specification`.

    Each answer gets this bank's noise, and is charged to its budget. `QueryError` means that the
    data does not fit or `bank.toml` forbids the query; nothing was charged or sent. Other errors
    are as for `Round.submit`. A repeated call sends the first answer, and ignores its own data.
    """

    def __init__(self, native: _native.Query) -> None:
        self._native, document = native, json.loads(native.to_json())
        self.round_number = native.get_number()
        self.name: str = document["name"]
        self.is_exact: bool = document["rho"] is None
        self.kind: str = next(iter(document["subject"]))
        self.specification: dict[str, Any] = document["subject"][self.kind]

    def __repr__(self) -> str:
        return f"Query(kind={self.kind!r}, name={self.name!r}, round_number={self.round_number})"

    @property
    def remaining_seconds(self) -> float:
        """The time until the deadline, which the service may extend."""
        return self._native.get_remaining_seconds()

    @functools.cached_property
    def model(self) -> Model:
        """The verified model of an evaluation. The first access downloads it."""
        return PromotedModel(self._native.fetch_model()).model

    def _to_receipt(self, fields: tuple[str, str]) -> Receipt:
        return Receipt(self.round_number, fields[0], Path(fields[1]), None)

    def answer(self, dataframe: Any) -> Receipt:
        """Answer a query for statistics from a data frame, or any mapping from names to columns."""
        entries = self.specification if self.kind == "stats" else {}
        columns = {
            name: select_column(dataframe, name).encode_for(entry["range"] or entry["categories"])
            for name, entry in entries.items()
        }
        return self._to_receipt(self._native.answer_stats(columns))

    def report_scores(self, labels: ArrayLike, scores: ArrayLike) -> Receipt:
        """Answer an evaluation with each record's label, 0 or 1, and its probability by `model`."""
        columns = read_column("labels", labels), read_column("scores", scores)
        return self._to_receipt(
            self._native.report_scores(*(it.encode_numbers() for it in columns))
        )

    def answer_vector(self, values: ArrayLike, *, sensitivity: float) -> Receipt:
        """Answer with integers, which one record changes by an L2 norm of at most `sensitivity`.

        Derive `sensitivity` from the code that computes `values`, never from `specification`.
        """
        array = np.asarray(values) if isinstance(values, list | tuple) else values
        encoded = read_column("values", array).encode_integers()
        return self._to_receipt(self._native.answer_vector(encoded, sensitivity))


@dataclass(frozen=True)
class VectorSum:
    """The certified sum of the banks' vectors."""

    values: list[int]
    deviation: float
    """The standard deviation of the noise in each value; 0 for an exact query."""
    round_number: int
    participant_count: int


class QueryTask:
    """Asks for sums of vectors, with the key of an admin.

    The first query creates `task` with all banks, and with rounds of `dimension` coordinates.
    `duration` is how long a query waits for banks that do not answer.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        *,
        task: str = "queries",
        duration: timedelta | None = None,
        dimension: int | None = None,
    ) -> None:
        self._native = _native.QueryTask(config_path, task, duration, dimension)

    def sum_vectors(
        self,
        length: int,
        *,
        max_value: int,
        sensitivity: float,
        parameters: object = None,
        name: str = "",
        epsilon: float | None = None,
        exact: bool = False,
    ) -> VectorSum:
        """Ask each bank for `length` integers of magnitude up to `max_value`, and wait for the sum.

        Banks read the JSON value `parameters` in `Query.specification`. Each pays `epsilon`, by
        default 1, unless `exact`. Repeating a call with equal arguments returns the same sum.
        If orders need approvals, the call proposes the query, and `QueryError` names the proposal.
        """
        vector = {"length": length, "max_value": max_value, "sensitivity": sensitivity}
        text = json.dumps(vector | {"parameters": parameters}, allow_nan=False)
        return VectorSum(*self._native.sum_vectors(text, name, epsilon, exact))
