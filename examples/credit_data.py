"""Loads or generates a binary classification table, and splits it unevenly over banks."""

import csv
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

HELD_OUT_FRACTION = 0.2
MIN_BANK_ROW_COUNT = 20


@dataclass(frozen=True)
class Table:
    features: NDArray[np.float32]
    labels: NDArray[np.float32]

    def select_rows(self, indexes: NDArray[np.intp]) -> "Table":
        return Table(self.features[indexes], self.labels[indexes])


def load_table(path: Path) -> Table:
    """Read a numeric CSV file with a header. The last column is the label; `ID` is dropped."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        names = next(csv.reader(file), [])
        values = np.loadtxt(file, delimiter=",", quotechar='"', dtype=np.float32, ndmin=2)
    if len(names) < 2 or values.shape[1] != len(names) or not np.isfinite(values).all():
        raise ValueError("expected a header, and rows of finite features with a label")
    if set(np.unique(values[:, -1])) != {0, 1}:
        raise ValueError(f"expected the labels 0 and 1 in the last column, {names[-1]!r}")
    columns = [index for index, name in enumerate(names[:-1]) if name.upper() != "ID"]
    return Table(values[:, columns], values[:, -1])


def generate_table(row_count: int = 30_000, feature_count: int = 23) -> Table:
    """Return synthetic rows whose label depends nonlinearly on the features."""
    rng = np.random.default_rng(0)
    features = rng.standard_normal((row_count, feature_count), dtype=np.float32)
    logits = features @ rng.normal(0, 0.25, feature_count) + features[:, 0] * features[:, 1] - 1.7
    return Table(features, (rng.logistic(size=row_count) < logits).astype(np.float32))


def split_table(
    table: Table, bank_count: int, seed: int, is_standardized: bool = True
) -> tuple[list[Table], Table]:
    """Return the rows of each bank, and the held-out rows.

    Bank sizes are log-normal, and the share of positive labels differs from bank to bank.
    """
    rng = np.random.default_rng(seed)
    rows = rng.permutation(len(table.labels))
    held_out, training = np.split(rows, [int(HELD_OUT_FRACTION * len(rows))])
    reserved_count = bank_count * MIN_BANK_ROW_COUNT
    if len(training) < reserved_count:
        raise ValueError(f"{bank_count} banks need {reserved_count} training rows")
    if is_standardized:
        mean, deviation = table.features[training].mean(0), table.features[training].std(0)
        table = Table((table.features - mean) / np.where(deviation > 0, deviation, 1), table.labels)

    sizes = rng.lognormal(0, 1, bank_count)
    owners = np.empty(len(training), np.intp)
    for label, shares in enumerate([sizes, sizes * rng.lognormal(0, 0.5, bank_count)]):
        has_label = table.labels[training] == label
        owners[has_label] = rng.choice(bank_count, has_label.sum(), p=shares / shares.sum())
    owners[:reserved_count] = np.arange(reserved_count) % bank_count
    banks = [table.select_rows(training[owners == index]) for index in range(bank_count)]
    return banks, table.select_rows(held_out)
