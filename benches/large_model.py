#!/usr/bin/env python3
"""Runs rounds of a large model on a local cluster, with a Rust, a CLI and a Python bank.

    cargo build --release --bin proofgate --example time_submissions
    PROOFGATE_BINARY=target/release/proofgate PYTHONPATH=examples benches/large_model.py \
        target/release/examples/time_submissions --dimension 64000000

The banks take turns, and each is a new process in every round. `submit` is the time from the
verified model and the trained tensors to the receipt. `fetch` is the remaining time of the bank's
processes. `received` counts the bytes through the bank's proxy, with --count-bytes.
"""

import argparse
import os
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import proofgate
from local_cluster import BINARY, LocalCluster, start_cluster
from safetensors.numpy import save_file

TENSOR_COUNT = 16
PYTHON_BANK = """
import sys, time, proofgate
from safetensors.numpy import load_file
trained = load_file(sys.argv[2])
training_round = proofgate.Bank(sys.argv[1]).await_next_round()
weights = {**training_round.model, **trained}
start = time.perf_counter()
training_round.submit(weights)
print(time.perf_counter() - start)
"""


class CountingProxy(socketserver.ThreadingTCPServer):
    """An HTTP CONNECT proxy that counts the bytes that its clients receive."""

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.byte_counts: list[int] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: socket.socket, _: object) -> None:  # type: ignore[override]
        port = int(request.recv(4096).split()[1].rsplit(b":", 1)[1])
        with socket.create_connection(("127.0.0.1", port)) as node:
            request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=relay_bytes, args=(request, node, []), daemon=True).start()
            relay_bytes(node, request, self.byte_counts)


def relay_bytes(source: socket.socket, destination: socket.socket, byte_counts: list[int]) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 20):
            byte_counts.append(len(data))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def run_process(*command: str | Path, stdin: str = "") -> tuple[str, float, int]:
    """Returns the output, the seconds and the peak memory of `command`."""
    start = time.perf_counter()
    with tempfile.NamedTemporaryFile("r") as usage:
        timed = ["time", "--format=%M", f"--output={usage.name}", *command]
        result = subprocess.run(timed, input=stdin, stdout=subprocess.PIPE, text=True, check=True)
        return result.stdout, time.perf_counter() - start, 1024 * int(usage.read())


def run_bank(
    interface: str, config: Path, trained: Path, rust_program: str
) -> tuple[float, float, int]:
    """Returns the seconds to fetch and to submit, and the peak memory."""
    if interface == "CLI":
        base = trained.with_name("base")
        _, fetch_s, _ = run_process(BINARY, "model", "get", "--config", config, "--output", base)
        _, submit_s, peak = run_process(
            BINARY, "submit", "--config", config, "--base", base, trained
        )
        return fetch_s, submit_s, peak
    if interface == "Rust":
        output, total_s, peak = run_process(rust_program, trained, stdin=f"{config}\n")
    else:
        output, total_s, peak = run_process(sys.executable, "-c", PYTHON_BANK, config, trained)
    return total_s - float(output), float(output), peak


def read_service_peaks(cluster: LocalCluster) -> dict[str, int]:
    """Returns the peak memory of the largest process of each role."""
    peaks: dict[str, int] = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text()
            if str(cluster.directory / "nodes") in command:
                role, status = command.split("\0")[1], (process / "status").read_text()
                peak = 1024 * int(status.split("VmHWM:")[1].split()[0])
                peaks[role] = max(peak, peaks.get(role, 0))
    return peaks


def write_models(directory: Path, dimension: int, frozen_bytes: int) -> tuple[Path, Path]:
    """Writes the initial model, and the trained tensors alone."""
    generator, shape = np.random.default_rng(0), (TENSOR_COUNT, dimension // TENSOR_COUNT)
    initial, trained = (
        {f"layer{index}": row for index, row in enumerate(generator.random(shape, "f") * 1e-4)}
        for _ in range(2)
    )
    if frozen_bytes:
        initial["frozen"] = generator.random(frozen_bytes // 4, "f")
    proofgate.write_initial_model(directory / "initial", initial, ["frozen"] * bool(frozen_bytes))
    save_file(trained, directory / "trained")
    return directory / "initial", directory / "trained"


def measure_rounds(options: argparse.Namespace, directory: Path) -> None:
    initial, trained = write_models(directory, options.dimension, options.frozen_bytes)
    settings = {"duration": options.duration, "training.optimizer": options.optimizer}
    proxy = CountingProxy()
    if options.count_bytes:
        os.environ.update(https_proxy=f"127.0.0.1:{proxy.server_address[1]}", no_proxy="")
    with start_cluster(directory, initial, 3, settings) as cluster:
        for number in range(1, options.rounds + 1):
            cluster.open_rounds(1)
            for bank_id, interface in enumerate(["Rust", "CLI", "Python"], 1):
                proxy.byte_counts.clear()
                config = cluster.get_bank_config(bank_id)
                fetch_s, submit_s, peak = run_bank(interface, config, trained, options.rust_program)
                received = f", received {sum(proxy.byte_counts) / 1e6:.1f} MB" * options.count_bytes
                print(
                    f"round {number}, {interface}: fetch {fetch_s:.2f} s, submit {submit_s:.2f} s,"
                    f" {peak / 1e9:.2f} GB{received}",
                    flush=True,
                )
            # A repeated submission waits for the end of the round, and fails if that is an abort.
            config, base = cluster.get_bank_config(2), trained.with_name("base")
            run_process(BINARY, "submit", "--wait", "--config", config, "--base", base, trained)
            peaks = read_service_peaks(cluster).items()
            print(*(f"{role} {peak / 1e9:.2f} GB" for role, peak in peaks), sep=", ", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rust_program", help="the path of the time_submissions example")
    parser.add_argument("--dimension", type=int, default=10_300_000)
    parser.add_argument("--frozen-bytes", type=int, default=0)
    parser.add_argument("--optimizer", default="fedavg")
    parser.add_argument("--duration", default="60s", help="the duration of a round")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--count-bytes", action="store_true", help="connect through a proxy")
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_rounds(parser.parse_args(), Path(temporary_directory))
