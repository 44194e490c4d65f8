"""Trains on a local cluster, promotes the best model, and serves it while training goes wrong.

python examples/promote_model.py
"""

import tempfile
from pathlib import Path

import numpy as np
import proofgate
from local_cluster import LocalCluster, start_cluster

TARGET = np.array([0.3, -0.2], np.float32)


def run_round(cluster: LocalCluster, target: np.ndarray) -> float:
    """Have the bank move halfway to `target`, and return the distance of the model to `TARGET`."""
    cluster.open_rounds(1)
    training_round = cluster.open_bank(1).await_next_round()
    training_round.submit({"weight": (training_round.model["weight"] + target) / 2})
    return float(np.linalg.norm(training_round.await_end().model["weight"] - TARGET))


def run_example(directory: Path) -> proofgate.PromotedModel:
    model_path = directory / "initial.safetensors"
    proofgate.write_initial_model(model_path, {"weight": np.zeros(2, np.float32)})
    settings = {"duration": "3s", "min_participants": 1}
    with start_cluster(directory, model_path, 1, settings) as cluster:
        # The bank's labels are lost in round 2.
        errors = [run_round(cluster, target) for target in (TARGET, -TARGET)]
        best_round = int(np.argmin(errors)) + 1
        print(f"errors after each round: {np.round(errors, 3)}; promoting round {best_round}")
        cluster.operate("promote", best_round, "--tag", "production")

        reader = proofgate.Reader(cluster.get_bank_config(1))
        next(reader.iterate_models("production")).save(directory / "model.safetensors")

    # The serving machine has only these two files and consortium.toml.
    consortium_path = cluster.directory / "consortium.toml"
    return proofgate.PromotedModel.load(
        directory / "model.safetensors", "production", consortium_path
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        promoted = run_example(Path(temporary_directory))
    print(f"serving round {promoted.round_number}, approved by {promoted.approvers}")
