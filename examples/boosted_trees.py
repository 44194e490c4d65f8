"""Trains gradient-boosted trees on a local cluster, and compares them with pooled XGBoost.

python examples/boosted_trees.py [--csv credit.csv] [--banks 30] [--trees 100 --depth 6] [--exact]
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import proofgate
import xgboost
from credit_data import Table, generate_table, load_table, split_table
from local_cluster import start_cluster
from sklearn.metrics import roc_auc_score

BIN_COUNT = 16
SAMPLE_ROW_COUNT = 1_000


def describe_features(sample: Table) -> list[dict[str, Any]]:
    """Cut each feature at the quantiles of a sample that every member may know."""
    features = []
    for index, values in enumerate(sample.features[:SAMPLE_ROW_COUNT].T):
        cuts = np.unique(values)[1:]
        if len(cuts) >= BIN_COUNT:
            cuts = np.unique(np.quantile(values, np.arange(1, BIN_COUNT) / BIN_COUNT).astype("f4"))
        features.append({"name": f"x{index}", "cuts": cuts})
    return features


def to_columns(table: Table) -> dict[str, Any]:
    return {f"x{index}": it for index, it in enumerate(table.features.T)} | {"y": table.labels}


def train_federated(
    directory: Path, tables: list[Table], specification: dict[str, Any]
) -> tuple[xgboost.Booster, float]:
    """Return the model, and the seconds of its training."""
    model_path = directory / "unused.safetensors"
    proofgate.write_initial_model(model_path, {"weight": np.zeros(1, np.float32)})
    with (
        ThreadPoolExecutor(len(tables)) as pool,
        start_cluster(directory, model_path, len(tables), {}) as cluster,
    ):
        answers = []
        for bank_id, table in enumerate(tables, 1):
            with cluster.get_bank_config(bank_id).open("a") as config:
                config.write('[queries]\nallow = ["trees"]\nallow_exact = true\n')
                config.write(f"max_records_floor = {specification['max_records']}\n")
            bank = cluster.open_bank(bank_id)
            answers.append(pool.submit(proofgate.trees.answer, bank, to_columns(table)))
        start_time, config_path = time.monotonic(), cluster.directory / "operator" / "operator.toml"
        booster = proofgate.trees.train(config_path, specification)
        seconds = time.monotonic() - start_time
        if any(answer.result().save_raw() != booster.save_raw() for answer in answers):
            raise RuntimeError("a bank has derived another model than the operator")
        return booster, seconds


def run_example(directory: Path, arguments: list[str] | None = None) -> tuple[float, float]:
    """Return the held-out ROC-AUC of the federated and of the pooled model."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--csv", type=Path, help="the default is synthetic data")
    parser.add_argument("--banks", type=int, default=3)
    parser.add_argument("--trees", type=int, default=10)
    parser.add_argument("--depth", type=int, default=3)
    parser.add_argument("--learning-rate", type=float, default=0.3)
    parser.add_argument("--epsilon", type=float)
    parser.add_argument("--exact", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args(arguments)
    table = load_table(options.csv) if options.csv else generate_table()
    tables, held_out = split_table(table, options.banks, options.seed, is_standardized=False)
    parameters = {"max_depth": options.depth, "learning_rate": options.learning_rate}
    specification = parameters | {
        "label": "y",
        "features": describe_features(held_out),
        "tree_count": options.trees,
        "epsilon": options.epsilon,
        "exact": options.exact,
        "max_records": len(table.labels),
    }
    booster, seconds = train_federated(directory, tables, specification)

    features = np.concatenate([it.features for it in tables])
    pooled_data = xgboost.DMatrix(features, np.concatenate([it.labels for it in tables]))
    pooled = xgboost.train(
        parameters | {"objective": "binary:logistic"}, pooled_data, options.trees
    )
    federated_auc, pooled_auc = (
        roc_auc_score(held_out.labels, it.inplace_predict(held_out.features))
        for it in (booster, pooled)
    )
    print(f"ROC-AUC {federated_auc:.4f} after {seconds:.0f} s; pooled XGBoost {pooled_auc:.4f}")
    return federated_auc, pooled_auc


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_example(Path(temporary_directory))
