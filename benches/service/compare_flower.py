#!/usr/bin/env python3
"""Runs one workload on proofgate and on Flower, and prints one line of figures for each round.

Flower's clients get the send times that proofgate's banks had. Links, behaviors and faults are
not supported. docs/flower-comparison.md describes the method.
"""

import argparse
import json
import multiprocessing
import os
import queue
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any, get_args

import numpy as np
from flower_client import run_client
from flower_job import Event, Job, Mode, ModelRead, RoundStart, UpdateSent
from flower_server import run_server
from history import read_rounds
from stages import get_percentile

FLOWER_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_LOG_LEVEL": "ERROR",
    "GRPC_ENABLE_FORK_SUPPORT": "0",
    "OPENBLAS_NUM_THREADS": "1",
    # The fork server imports Flower once, for all processes.
    "PYTHONPATH": str(Path(__file__).parent),
    "no_grpc_proxy": "127.0.0.1",
    # glibc keeps and reuses the buffers of messages, instead of mapping fresh pages for each.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 30),
    "MALLOC_ARENA_MAX": "1",
}
# A client that sends later than this after its scheduled time invalidates the run.
MAX_SEND_DELAY_S = 0.5
# SecAgg+ rounds weights to multiples of 4e-6. Without one of 300 updates, a mean moves by 3e-5.
MODEL_TOLERANCE = 5e-6
LIVENESS_INTERVAL_S = 5


@dataclass(frozen=True)
class Figures:
    turnaround_s: float
    cpu_s_per_update: float
    peak_rss_bytes: int

    def __str__(self) -> str:
        return (
            f"turnaround {self.turnaround_s:.3f} s; cpu {self.cpu_s_per_update * 1e3:.1f} ms; "
            f"rss {self.peak_rss_bytes / 1e6:.0f} MB"
        )


def run_proofgate(
    binary: Path, workload: str, directory: Path
) -> tuple[list[Figures], list[list[float]]]:
    """Returns the figures of each round, and the banks' send times relative to its deadline."""
    (directory / "workload.toml").write_text(workload)
    arguments = ["simulate", "workload.toml", "--report", "report", "--history", "history"]
    subprocess.run([binary.resolve(), *arguments], cwd=directory, stdout=sys.stderr, check=True)
    rounds, figures, offsets = read_rounds(directory / "history"), [], []
    for report in json.loads((directory / "report").read_text())["rounds"]:
        times = rounds[report["round"]]
        offsets.append([send_s - times.deadline_s for send_s in times.honest_sends.values()])
        cpu_s = report["service_cpu_s"] / report["honest_in_aggregate"]
        figures.append(Figures(report["turnaround_s"], cpu_s, report["service_peak_rss_bytes"]))
    return figures, offsets


def create_job(mode: Mode, settings: dict[str, Any], offsets: list[list[float]]) -> Job:
    with tempfile.TemporaryDirectory() as name, socket.create_server(("127.0.0.1", 0)) as listener:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout key"
        command += " -out certificate -subj /CN=flower -addext subjectAltName=IP:127.0.0.1"
        subprocess.run(command.split(), cwd=name, check=True, capture_output=True)
        return Job(
            mode,
            f"127.0.0.1:{listener.getsockname()[1]}",
            Path(name, "certificate").read_bytes(),
            Path(name, "key").read_bytes(),
            settings["dimension"],
            settings["duration_s"],
            offsets,
        )


def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def stop_processes(processes: Sequence[BaseProcess]) -> None:
    # A stopped process cannot report that another one is gone.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            if process.pid is not None and process.is_alive():
                os.kill(process.pid, signal_number)


def stream_events(job: Job) -> Iterator[Event]:
    """Runs the server and one process per client, until every client holds the last model."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["flower_client"])
    events: Queue[Event] = context.Queue()
    processes = [context.Process(target=run_server, args=(job, events))]
    for index in range(job.count_clients()):
        processes.append(context.Process(target=run_client, args=(job, index, events)))
    round_count = len(job.send_offsets_s)
    with ExitStack() as cleanup:
        cleanup.callback(stop_processes, processes)
        for process in processes:
            process.start()
            while process is processes[0] and process.is_alive() and not is_listening(job.address):
                time.sleep(0.1)
        remaining_count = round_count + 1 + (2 * round_count + 1) * job.count_clients()
        while remaining_count > 0:
            try:
                yield events.get(timeout=LIVENESS_INTERVAL_S)
                remaining_count -= 1
            except queue.Empty:
                if not all(process.is_alive() for process in processes):
                    sys.exit(f"a process of Flower's {job.mode} has exited")


def run_flower(job: Job) -> Iterator[Figures]:
    """Yields the figures of each round, after checking its schedule and every client's model."""
    starts: list[RoundStart] = []
    reads: dict[int, list[ModelRead]] = defaultdict(list)
    updates: dict[int, list[UpdateSent]] = defaultdict(list)
    for event in stream_events(job):
        match event:
            case RoundStart():
                starts.append(event)
            case ModelRead():
                reads[event.round_index].append(event)
            case UpdateSent():
                updates[event.round_index].append(event)
    for index, (start, end) in enumerate(zip(starts, starts[1:], strict=False)):
        if (delay_s := max(update.delay_s for update in updates[index])) > MAX_SEND_DELAY_S:
            sys.exit(f"a client of Flower's {job.mode} sent {delay_s:.1f} s after its schedule")
        mean = np.mean([update.sample for update in updates[index]], axis=0)
        for read in reads[index + 1]:
            expected = reads[index][0].sample + mean
            np.testing.assert_allclose(read.sample, expected, rtol=0, atol=MODEL_TOLERANCE)
        yield Figures(
            get_percentile([read.time_s for read in reads[index + 1]], 99) - start.deadline_s,
            (end.cpu_s - start.cpu_s) / job.count_clients(),
            end.peak_rss_bytes,
        )


def print_figures(name: str, figures: list[Figures]) -> None:
    for number, each in enumerate(figures, start=1):
        print(f"{name} {number}: {each}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    parser.add_argument("--flower", nargs="+", choices=get_args(Mode), default=get_args(Mode))
    arguments = parser.parse_args()
    text = arguments.workload.read_text()
    workload = tomllib.loads(text)
    settings = workload.get("round", {})
    if unsupported := workload.keys() & {"link", "behavior", "fault", "retries"}:
        parser.error(f"Flower's clients cannot follow {', '.join(sorted(unsupported))}")
    if not settings.keys() >= {"dimension", "duration_s"}:
        parser.error("the workload needs a [round] table with dimension and duration_s")
    if workload["banks"].get("participation", 1) != 1:
        parser.error("Flower's clients need banks.participation = 1")

    with tempfile.TemporaryDirectory() as directory:
        figures, offsets = run_proofgate(arguments.binary, text, Path(directory))
    print_figures("proofgate", figures)
    os.environ.update(FLOWER_ENVIRONMENT | dict(os.environ))
    for mode in arguments.flower:
        print_figures(f"flower {mode}", list(run_flower(create_job(mode, settings, offsets))))


if __name__ == "__main__":
    main()
