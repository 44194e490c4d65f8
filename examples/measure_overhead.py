"""Times a submission from Rust, Python and the command line, in turn, on one local cluster.

    cargo build --release --bin proofgate --example time_submissions
    PROOFGATE_BINARY=target/release/proofgate python examples/measure_overhead.py \
        target/release/examples/time_submissions

Each is timed from the verified model to the saved submission, which the first byte follows at once,
and to the receipt. Python's time includes copying the model into NumPy arrays, and that of the
command line its start.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import proofgate
from credit_network import Weights
from local_cluster import BINARY, start_cluster

TENSOR_COUNT = 16
SAMPLE_COUNTS = {4_096: 100, 2_000_000: 15}


def time_python(bank: proofgate.Bank, trained: Weights) -> float:
    training_round = bank.await_next_round()
    start = time.perf_counter()
    dict(training_round.model)
    training_round.submit(trained)
    return time.perf_counter() - start


def time_command(config_path: Path, base_path: Path, trained_path: Path) -> float:
    start = time.perf_counter()
    arguments = ["submit", trained_path, "--base", base_path, "--config", config_path]
    subprocess.run([BINARY, *map(str, arguments)], check=True, capture_output=True)
    return time.perf_counter() - start


def split_duration(duration: float, config_path: Path) -> tuple[float, float]:
    """Return the time until the submission was saved, and `duration`, which has just ended."""
    end = time.time()
    saved_at = max(path.stat().st_ctime for path in config_path.parent.rglob("submission-*.bin"))
    return duration - (end - saved_at), duration


def measure_dimension(rust_program: str, dimension: int, directory: Path) -> None:
    values = np.random.default_rng(0).normal(0, 1e-3, (2, TENSOR_COUNT, dimension // TENSOR_COUNT))
    initial_path, trained_path = directory / "initial", directory / "trained"
    proofgate.write_initial_model(initial_path, list(values[0]))
    # A model's own arrays would be refused as weights that come from another model.
    tensors = proofgate.write_initial_model(trained_path, list(values[1]))
    trained = {name: np.array(tensor) for name, tensor in tensors.items()}
    # The first turn builds the prover's tables, and is not counted.
    turn_count = SAMPLE_COUNTS[dimension] + 1
    samples: dict[str, list[tuple[float, float]]] = {"Rust": [], "Python": [], "Command line": []}
    with (
        start_cluster(directory, initial_path, 3 * turn_count, {"duration": "1h"}) as cluster,
        subprocess.Popen(
            [rust_program, trained_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as rust,
    ):
        assert rust.stdin and rust.stdout
        cluster.open_rounds(1)
        for index in range(turn_count):
            configs = [cluster.get_bank_config(3 * index + offset) for offset in (1, 2, 3)]
            print(configs[0], file=rust.stdin, flush=True)
            samples["Rust"].append(split_duration(float(rust.stdout.readline()), configs[0]))
            duration = time_python(proofgate.Bank(configs[1]), trained)
            samples["Python"].append(split_duration(duration, configs[1]))
            duration = time_command(configs[2], initial_path, trained_path)
            samples["Command line"].append(split_duration(duration, configs[2]))
    for name, durations in samples.items():
        saved, receipt = (1000 * np.quantile(durations[1:], [0.1, 0.5, 0.9], axis=0)).round(1).T
        print(f"{dimension} {name}: p10, p50 and p90 {saved} ms until saved, {receipt} ms in all")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rust_program", help="the path of the time_submissions example")
    program = parser.parse_args().rust_program
    for size in SAMPLE_COUNTS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_dimension(program, size, Path(temporary_directory))
