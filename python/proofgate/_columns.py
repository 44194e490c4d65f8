"""Reads the columns of a bank's records, for every kind of query."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import narwhals.stable.v2 as nw
import numpy as np
from numpy.typing import NDArray

from proofgate.errors import QueryError

# `float` accepts these, but drops a unit or an imaginary part, or parses a text.
_NOT_NUMBERS = (str, bytes, np.complexfloating, np.datetime64, np.timedelta64)


def _is_missing(value: object) -> bool:
    if value is None or value is np.ma.masked or type(value).__name__ == "NAType":
        return True
    return not isinstance(value, np.ndarray) and bool(value != value)


def _widen_floats(name: str, values: NDArray[Any], constants: Sequence[float]) -> NDArray[Any]:
    """Return `values` as float64. One that equals a constant in its own dtype becomes that."""
    widened = values.astype(np.float64)
    if values.dtype.kind != "f" or values.dtype.itemsize >= 8 or not constants:
        return widened
    exact = np.sort(np.asarray(constants, np.float64))
    exact = exact[np.abs(exact) <= np.finfo(values.dtype).max]
    rounded = exact.astype(values.dtype)
    for index in np.flatnonzero(rounded[1:] == rounded[:-1]):
        raise QueryError(
            f"{name} has the dtype {values.dtype}, in which the query's {exact[index]} and "
            f"{exact[index + 1]} are equal; expected float64"
        )
    is_constant = np.isin(values, rounded)
    widened[is_constant] = exact[np.searchsorted(rounded, values[is_constant])]
    return widened


@dataclass(frozen=True)
class Column:
    """The values of a column that are present, in their own dtype, and the index of each."""

    name: str
    """What an error calls it."""
    row_count: int
    indexes: NDArray[np.intp]
    values: NDArray[Any]
    is_categorical: bool

    def encode_numbers(self, constants: Sequence[float] = ()) -> bytes:
        """Return float64 values, with NaN for a missing one, to be compared with `constants`."""
        numbers = np.full(self.row_count, np.nan)
        if self.values.dtype.kind in "biuf":
            numbers[self.indexes] = _widen_floats(self.name, self.values, constants)
        elif self.values.dtype.kind == "O":
            numbers[self.indexes] = list(map(self._convert_object, self.indexes, self.values))
            for dtype in {np.float16, np.float32} & set(map(type, self.values)):
                indexes = self.indexes[[type(value) is dtype for value in self.values]]
                narrow = numbers[indexes].astype(dtype)
                numbers[indexes] = _widen_floats(self.name, narrow, constants)
        elif len(self.values):
            raise QueryError(f"{self.name} has the dtype {self.values.dtype}; expected numbers")
        return numbers.tobytes()

    def _convert_object(self, index: int, value: Any) -> float:
        try:
            if isinstance(value, _NOT_NUMBERS):
                raise TypeError
            return np.nan if _is_missing(value) else float(value)
        except (TypeError, ValueError, OverflowError, RuntimeError):
            raise self._create_error(index, value, "a number") from None

    def encode_feature(self) -> bytes:
        """Do the same as `encode_numbers`, for a column that XGBoost must read alike."""
        if self.is_categorical:
            raise QueryError(
                f"{self.name} has a categorical dtype, which XGBoost would score by its codes "
                "instead of its values; convert it to numbers, as with astype(float), for the "
                "training and for every prediction"
            )
        if self.values.dtype.kind in "iu":
            # XGBoost rounds a large integer once, and not through float64.
            return replace(self, values=self.values.astype(np.float32)).encode_numbers()
        return self.encode_numbers()

    def encode_texts(self) -> list[str | None]:
        """Return the texts, with `None` for a missing one."""
        texts: list[str | None] = [None] * self.row_count
        for index, value in zip(self.indexes.tolist(), self.values.tolist(), strict=True):
            if isinstance(value, str):
                texts[index] = value
            elif not _is_missing(value):
                raise self._create_error(index, value, "a text")
        return texts

    def encode_ids(self) -> list[str | None]:
        """Return the digits of each integer, with `None` for a missing one."""
        ids: list[str | None] = [None] * self.row_count
        for index, value in zip(self.indexes.tolist(), self.values, strict=True):
            if isinstance(value, int | np.integer) and not isinstance(value, _NOT_NUMBERS):
                ids[index] = str(int(value))
            elif not _is_missing(value):
                raise self._create_error(index, value, "an integer, since a float loses digits")
        return ids

    def encode_for(self, constants: Sequence[Any]) -> bytes | list[str | None]:
        """Return the values in the form of `constants`, which are categories or a range."""
        if isinstance(constants[0], float):
            return self.encode_numbers(constants)
        return self.encode_texts() if isinstance(constants[0], str) else self.encode_ids()

    def encode_integers(self) -> bytes:
        """Return int64 values. None may be missing."""
        if missing_count := self.row_count - len(self.values):
            raise QueryError(f"{self.name} has {missing_count} missing values; expected integers")
        if not np.can_cast(dtype := self.values.dtype, np.int64):
            raise QueryError(f"{self.name} has the dtype {dtype}; expected integers within int64")
        return self.values.astype(np.int64).tobytes()

    def _create_error(self, index: int, value: object, expected: str) -> QueryError:
        return QueryError(f"{self.name} has {value!r:.80} at index {index}; expected {expected}")


def _read_series(name: str, series: nw.Series[Any]) -> Column:
    """Only its own library knows the nulls of `series`, so NumPy gets the other values.

    It would change their dtype to hold a null, or put another value in its place.
    """
    row_count, is_present = len(series), ~series.is_null()
    indexes = np.flatnonzero(is_present.to_numpy())
    if series.dtype == nw.String:
        # NumPy's own texts all have the length of the longest.
        values = np.fromiter(series.to_list(), object, row_count)[indexes]
    else:
        values = series.filter(is_present).to_numpy()
    return Column(name, row_count, indexes, values, series.dtype in (nw.Categorical, nw.Enum))


def _read_array(name: str, values: Any) -> Column:
    # NumPy would turn the numbers in a list into texts, if it has one text.
    array = np.asarray(values, object if isinstance(values, list | tuple) else None)
    if array.ndim == 1 and np.ma.isMaskedArray(values):
        indexes = np.flatnonzero(~np.ma.getmaskarray(values))
        return Column(name, len(array), indexes, array[indexes], is_categorical=False)
    return Column(name, array.size, np.arange(array.size), array, is_categorical=False)


def read_column(name: str, values: Any) -> Column:
    """Read a series of pandas, Polars or Arrow, an array or a list."""
    try:
        series = nw.from_native(values, series_only=True, pass_through=True)
        is_series = isinstance(series, nw.Series)
        column = _read_series(name, series) if is_series else _read_array(name, values)
    # Each library has its own exception for a dtype that it cannot convert.
    except Exception as error:
        raise QueryError(f"{name} cannot be converted to a NumPy array: {error}") from error
    if len(shape := column.values.shape) != 1:
        raise QueryError(f"{name} has the shape {shape}; expected one value per record")
    return column


def select_column(dataframe: Any, name: str) -> Column:
    """Read the column `name` of a data frame, or of any mapping from names to columns."""
    try:
        values = dataframe[name]
    # Each library has its own exception for a missing column.
    except Exception as error:
        raise QueryError(f'the data has no column "{name}"') from error
    return read_column(f'column "{name}"', values)
