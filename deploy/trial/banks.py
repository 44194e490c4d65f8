"""The banks of the trial. Each trains a logistic regression on its own synthetic records."""

import argparse
import threading
from pathlib import Path
from queue import SimpleQueue

import numpy as np
import proofgate

FEATURE_COUNT = 64
RECORD_COUNT = 2_000
STEP_COUNT = 5
BATCH_SIZE = 500
LEARNING_RATE = 0.5


def run_bank(config_path: Path) -> None:
    """Take part in every round."""
    bank_id = int(config_path.parent.name)
    true_weights = np.random.default_rng(0).normal(size=FEATURE_COUNT)
    generator = np.random.default_rng(bank_id)
    features = generator.normal(size=(RECORD_COUNT, FEATURE_COUNT))
    labels = features @ true_weights + generator.logistic(size=RECORD_COUNT) > 0
    # Unseeded, so that no update is sent twice, even after an aborted round and a restart.
    batch_generator = np.random.default_rng()

    for training_round in proofgate.Bank(config_path).iterate_rounds():
        weights = np.array(training_round.model["weights"], dtype=np.float64)
        accuracy = float(np.mean((features @ weights > 0) == labels))
        for _ in range(STEP_COUNT):
            rows = batch_generator.choice(RECORD_COUNT, BATCH_SIZE)
            errors = 1 / (1 + np.exp(-features[rows] @ weights)) - labels[rows]
            weights -= LEARNING_RATE * features[rows].T @ errors / BATCH_SIZE
        try:
            receipt = training_round.submit({"weights": weights}, {"accuracy": accuracy})
            print(f"bank {bank_id}: receipt for round {receipt.round_number}\n", end="", flush=True)
        except proofgate.ProofgateError as error:
            print(f"bank {bank_id}: {error}\n", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write-model", type=Path, help="only write the initial model here")
    if model_path := parser.parse_args().write_model:
        proofgate.write_initial_model(model_path, {"weights": np.zeros(FEATURE_COUNT, np.float32)})
        return
    errors: SimpleQueue[BaseException] = SimpleQueue()
    threading.excepthook = lambda arguments: errors.put(arguments.exc_value or SystemExit(1))
    for config_path in Path().glob("*/bank.toml"):
        threading.Thread(target=run_bank, args=[config_path], daemon=True).start()
    # The first error ends the process, which Compose then restarts.
    raise errors.get()


if __name__ == "__main__":
    main()
