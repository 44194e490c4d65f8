"""Queries: sums over the banks' records that change no model. See docs/queries.md."""

import functools
import json
from dataclasses import dataclass
from datetime import timedelta
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from proofgate import _native
from proofgate.errors import QueryError
from proofgate.model import Model
from proofgate.reader import PromotedModel
from proofgate.receipt import Receipt


def _to_vector(name: str, values: Any) -> NDArray[Any]:
    try:
        # NumPy would turn the numbers in a list into texts, if it has one text.
        array = np.asarray(values, object if isinstance(values, list | tuple) else None)
    except (TypeError, ValueError, RuntimeError) as error:
        raise QueryError(f"{name} cannot be converted to a NumPy array: {error}") from error
    if array.ndim != 1:
        raise QueryError(f"{name} has the shape {array.shape}; expected one value per record")
    if np.ma.is_masked(values):
        return np.where(np.ma.getmaskarray(values), None, array)  # type: ignore[call-overload, no-any-return]
    return array


def _is_missing(value: object) -> bool:
    return value is None or type(value).__name__ == "NAType" or bool(value != value)


def _encode_numbers(name: str, values: Any) -> bytes:
    """Return `values` as float64, with NaN for a missing one."""
    array = _to_vector(name, values)
    if array.dtype.kind in "biuf":
        return array.astype(np.float64).tobytes()
    if array.dtype.kind != "O":
        raise QueryError(f"{name} has the dtype {array.dtype}; expected numbers")
    numbers = np.empty(len(array))
    for index, value in enumerate(array):
        try:
            if isinstance(value, str | bytes):
                raise TypeError
            numbers[index] = np.nan if _is_missing(value) else float(value)
        except (TypeError, ValueError, OverflowError):
            raise QueryError(
                f"{name} has {value!r:.80} at index {index}; expected a number"
            ) from None
    return numbers.tobytes()


def _encode_texts(name: str, values: Any) -> list[str | None]:
    texts: list[Any] = _to_vector(name, values).tolist()
    for index, value in enumerate(texts):
        if not isinstance(value, str):
            if isinstance(value, np.ndarray) or not _is_missing(value):
                raise QueryError(f"{name} has {value!r:.80} at index {index}; expected a text")
            texts[index] = None
    return texts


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

    def _encode_columns(self, dataframe: Any) -> dict[str, bytes | list[str | None]]:
        columns: dict[str, bytes | list[str | None]] = {}
        for name, has_texts in self._native.list_columns().items():
            try:
                values = dataframe[name]
            # Each library has its own exception for a missing column.
            except Exception as error:
                raise QueryError(f'the data has no column "{name}"') from error
            encode = _encode_texts if has_texts else _encode_numbers
            columns[name] = encode(f'column "{name}"', values)
        return columns

    def answer(self, dataframe: Any) -> Receipt:
        """Answer a query for statistics from a data frame, or any mapping from names to columns."""
        return self._to_receipt(self._native.answer_stats(self._encode_columns(dataframe)))

    def report_scores(self, labels: ArrayLike, scores: ArrayLike) -> Receipt:
        """Answer an evaluation with each record's label, 0 or 1, and its probability by `model`."""
        arrays = _encode_numbers("labels", labels), _encode_numbers("scores", scores)
        return self._to_receipt(self._native.report_scores(*arrays))

    def answer_vector(self, values: ArrayLike, *, sensitivity: float) -> Receipt:
        """Answer with integers, which one record changes by an L2 norm of at most `sensitivity`.

        Derive `sensitivity` from the code that computes `values`, never from `specification`.
        """
        array = _to_vector("values", np.asarray(values))
        if not np.can_cast(array.dtype, np.int64):
            raise QueryError(f"values has the dtype {array.dtype}; expected integers within int64")
        encoded = array.astype(np.int64).tobytes()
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
    """Asks for sums of vectors, with the key of an admin who needs no other's approval.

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
        """
        vector = {"length": length, "max_value": max_value, "sensitivity": sensitivity}
        text = json.dumps(vector | {"parameters": parameters}, allow_nan=False)
        return VectorSum(*self._native.sum_vectors(text, name, epsilon, exact))
