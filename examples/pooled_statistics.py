"""Asks three banks for statistics of their synthetic transfers, and evaluates a model on them.

python examples/pooled_statistics.py
"""

import itertools
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import proofgate
from local_cluster import start_cluster
from numpy.typing import NDArray

BANK_IDS = (1, 2, 3)
WEIGHTS = {"slope": np.array([1.5], np.float32), "bias": np.array([-9], np.float32)}
SPECIFICATION = """
[columns.amount]
range = [0, 1000]
quantiles = [0.5, 0.9]

[columns.channel]
categories = ["web", "atm"]
"""


def predict_probabilities(model: Any, amounts: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(1 / (1 + np.exp(-model["slope"] * np.log(amounts) - model["bias"])))


def generate_transfers(bank_id: int) -> dict[str, NDArray[Any]]:
    generator, row_count = np.random.default_rng(bank_id), 20_000 * bank_id
    amounts = generator.lognormal(3 + bank_id / 4, 1, row_count)
    return {
        "amount": amounts,
        "channel": generator.choice(["web", "atm", "branch"], row_count),
        "is_fraud": generator.random(row_count) < predict_probabilities(WEIGHTS, amounts),
    }


def answer_queries(bank: proofgate.Bank) -> None:
    transfers = generate_transfers(bank.id)
    for query in itertools.islice(bank.iterate_queries(), 2):
        if query.kind == "stats":
            query.answer(transfers)
        else:
            scores = predict_probabilities(query.model, transfers["amount"])
            query.report_scores(transfers["is_fraud"], scores)


def run_example(directory: Path) -> tuple[str, dict[str, Any]]:
    """Return the statistics as text, and the evaluation as data."""
    proofgate.write_initial_model(directory / "model.safetensors", WEIGHTS)
    (directory / "spec.toml").write_text(SPECIFICATION)
    with (
        ThreadPoolExecutor() as pool,
        start_cluster(directory, directory / "model.safetensors", len(BANK_IDS), {}) as cluster,
    ):
        for bank_id in BANK_IDS:
            with cluster.get_bank_config(bank_id).open("a") as config:
                config.write('[queries]\nallow = ["stats", "evaluation"]\n')
        banks = [pool.submit(answer_queries, cluster.open_bank(it)) for it in BANK_IDS]
        statistics = cluster.operate("query", "stats", directory / "spec.toml")
        cluster.operate("promote", 0, "--tag", "candidate")
        options = ["--tag=candidate", "--json", f"--plot={directory / 'curves.svg'}"]
        evaluation = json.loads(cluster.operate("evaluate", *options))
        for bank in banks:
            bank.result()
        return statistics, evaluation


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        statistics, evaluation = run_example(Path(temporary_directory))
    print(statistics, "PR-AUC", evaluation["curves"]["pr_auc"], evaluation["operating_point"])
