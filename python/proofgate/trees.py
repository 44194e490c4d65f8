"""Gradient-boosted trees over the banks' pooled records. See docs/trees.md."""

import json
from collections.abc import Iterable, Mapping
from datetime import timedelta
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from proofgate import _native
from proofgate._columns import select_column
from proofgate.bank import Bank
from proofgate.errors import QueryError

if TYPE_CHECKING:
    from xgboost import Booster


def _create_booster() -> "Booster":
    try:
        from xgboost import Booster
    except ImportError as error:
        raise ImportError('proofgate.trees needs `pip install "proofgate[trees]"`') from error
    return Booster()


def _convert_to_json(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    raise TypeError(f"{value!r:.80} is no number, text, list or dict")


def _read_specification(specification: str | PathLike[str] | Mapping[str, Any]) -> tuple[str, bool]:
    """Return the text of `specification`, and whether it is JSON instead of TOML."""
    try:
        if isinstance(specification, Mapping):
            entries = {key: value for key, value in specification.items() if value is not None}
            return json.dumps(entries, allow_nan=False, default=_convert_to_json), True
        return Path(specification).read_text(encoding="utf-8"), False
    except (OSError, TypeError, ValueError) as error:
        raise QueryError(f"cannot read the specification: {error}") from error


def train(
    config_path: str | PathLike[str],
    specification: str | PathLike[str] | Mapping[str, Any],
    *,
    task: str = "trees",
    banks: Iterable[int] | None = None,
    duration: timedelta | None = None,
    dimension: int | None = None,
) -> "Booster":
    """As the operator of `config_path`, order a training and wait for its model.

    `specification` is a TOML file, or a dict with the same keys. The first training creates `task`
    with the ids in `banks`, by default all, and with `dimension` coordinates, by default as many as
    it needs. A round waits `duration` for a bank, and is then repeated. Repeating the call
    continues the training, or returns the same model.
    """
    booster, (text, is_json) = _create_booster(), _read_specification(specification)
    bank_ids = None if banks is None else set(banks)
    model = _native.train_trees(config_path, text, is_json, task, bank_ids, duration, dimension)
    booster.load_model(bytearray(model))
    return booster


def answer(bank: Bank, dataframe: Any, *, task: str = "trees") -> "Booster":
    """As `bank`, wait for a training, answer all its rounds, and return its model.

    `dataframe` is a data frame, or any mapping from names to columns. After a crash, a call with
    the same records continues the training. `QueryError` means that the data does not fit or
    `bank.toml` forbids the training; the open round got no answer.
    """
    booster, query = _create_booster(), bank._await_query_of_kind("trees", task)
    names, label = (
        [it["name"] for it in query.specification["features"]],
        query.specification["label"],
    )
    columns = {name: select_column(dataframe, name).encode_feature() for name in sorted(names)}
    columns[label] = select_column(dataframe, label).encode_numbers()
    booster.load_model(bytearray(query._native.train_trees(columns)))
    return booster
