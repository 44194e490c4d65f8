"""Times a submission from Python and from Rust, alternately, on one local cluster.

    cargo build --release --bin proofgate --example time_submissions
    PROOFGATE_BINARY=target/release/proofgate python examples/measure_overhead.py \
        target/release/examples/time_submissions

Both sides are timed from the verified model to the receipt. Python's time includes copying the
model into NumPy arrays.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import proofgate
from credit_network import Weights
from local_cluster import start_cluster

TENSOR_COUNT = 16
SAMPLE_COUNTS = {4_096: 200, 2_000_000: 30}


def time_python(bank: proofgate.Bank, trained: Weights) -> float:
    training_round = bank.await_next_round()
    start = time.perf_counter()
    dict(training_round.model)
    training_round.submit(trained)
    return time.perf_counter() - start


def measure_dimension(rust_program: str, dimension: int, directory: Path) -> None:
    values = np.random.default_rng(0).normal(0, 1e-3, (2, TENSOR_COUNT, dimension // TENSOR_COUNT))
    initial_path, trained_path = directory / "initial", directory / "trained"
    proofgate.write_initial_model(initial_path, list(values[0]))
    trained = dict(proofgate.write_initial_model(trained_path, list(values[1])))
    # The first pair builds the prover's tables, and is not counted.
    pair_count = SAMPLE_COUNTS[dimension] + 1
    with (
        start_cluster(directory, initial_path, 2 * pair_count, {"duration": "1h"}) as cluster,
        subprocess.Popen(
            [rust_program, trained_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as rust,
    ):
        assert rust.stdin and rust.stdout
        cluster.open_rounds(1)
        pairs = []
        for index in range(pair_count):
            print(cluster.get_bank_config(2 * index + 1), file=rust.stdin, flush=True)
            pairs.append(
                (
                    float(rust.stdout.readline()),
                    time_python(cluster.open_bank(2 * index + 2), trained),
                )
            )
    for name, quantile in [("p10", 0.1), ("median", 0.5), ("p90", 0.9)]:
        rust_ms, python_ms = 1000 * np.quantile(pairs[1:], quantile, axis=0)
        overhead = python_ms / rust_ms - 1
        print(
            f"{dimension} {name}: Rust {rust_ms:.1f} ms, Python {python_ms:.1f} ms, {overhead:+.1%}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rust_program", help="the path of the time_submissions example")
    program = parser.parse_args().rust_program
    for size in SAMPLE_COUNTS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_dimension(program, size, Path(temporary_directory))
