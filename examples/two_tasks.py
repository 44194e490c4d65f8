"""Trains a model for wire transfers beside the default one, with settings from the operator.

python examples/two_tasks.py
"""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

import numpy as np
import proofgate
from local_cluster import start_cluster, write_settings

# The mean of each column in each bank's transfers. Bank 3 has none.
MEANS = {1: {"amount": 0.2, "hour": -0.1}, 2: {"amount": 0.4, "hour": -0.3}}


def train_wire_model(bank: proofgate.Bank, receipts: Queue[proofgate.Receipt]) -> None:
    """Move toward this bank's means in every round, until the operator finishes the task."""
    for training_round in bank.iterate_rounds(task="wire"):
        columns = json.loads(training_round.files["schema.json"])
        target = np.array([MEANS[bank.id][name] for name in columns], np.float32)
        weight = training_round.model["weight"]
        step = training_round.settings["learning_rate"] * (target - weight)
        receipts.put(training_round.submit({"weight": weight + step}))


def run_example(directory: Path) -> proofgate.PromotedModel:
    card_path, wire_path = directory / "card.safetensors", directory / "wire.safetensors"
    proofgate.write_initial_model(card_path, {"weight": np.zeros(5, np.float32)})
    proofgate.write_initial_model(wire_path, {"weight": np.zeros(2, np.float32)})
    (directory / "schema.json").write_text(json.dumps(["amount", "hour"]))
    settings = {"early_close": True, "min_participants": 1, "training.optimizer": "fedavg"}
    with ThreadPoolExecutor() as pool, start_cluster(directory, card_path, 3, settings) as cluster:
        options = [f"--model={wire_path}", "--banks=1-2", "--paused"]
        options += [f"--settings={write_settings(directory / 'wire.toml', settings)}"]
        options += [f"--file={directory / 'schema.json'}", "--set=learning_rate=0.5"]
        cluster.operate("task", "create", "wire", *options)
        cluster.operate("resume", "--rounds", 1, "--task", "wire")
        receipts: Queue[proofgate.Receipt] = Queue()
        trainers = [pool.submit(train_wire_model, cluster.open_bank(it), receipts) for it in MEANS]
        for _ in trainers:
            print(f"receipt: {receipts.get(timeout=60).path}")
        cluster.operate("task", "finish", "wire")
        for trainer in trainers:
            trainer.result()
        cluster.operate("promote", 1, "--tag", "production", "--task", "wire")
        return proofgate.Reader(cluster.get_bank_config(1), task="wire").fetch_model("production")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        promoted = run_example(Path(temporary_directory))
    print(f"the wire model of round {promoted.round_number}: {promoted.model['weight']}")
