#!/usr/bin/env python3
"""Simulates workloads, and prints one line of figures for each round.

p50, p99 and max are the receipt latencies of honest banks. rate is the receipts per second from
the 10th to the 90th percentile of the receipt times. cpu is the service's, then the
verifiers' part.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from history import RoundTimes, read_rounds
from stages import (
    TRACE_ENVIRONMENT,
    format_stages,
    get_percentile,
    list_durations,
    read_stage_times,
)

PINNING_INTERVAL_S = 1.0


def pin_nodes(simulator_pid: int, roles: list[str], cores: set[int]) -> None:
    """Confines every thread of the simulator's nodes with `roles` to `cores`."""
    for children in Path(f"/proc/{simulator_pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for pid in children.read_text().split():
                if set(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2]) & set(roles):
                    for thread in Path(f"/proc/{pid}/task").iterdir():
                        os.sched_setaffinity(int(thread.name), cores)


def run_simulation(command: list[str | Path], roles: list[str], core_count: int) -> None:
    """Runs `command`. The nodes with `roles` get `core_count` dedicated cores, unless that is 0."""
    cores = sorted(os.sched_getaffinity(0))
    other_cores = ",".join(map(str, cores[core_count:]))
    simulator = subprocess.Popen(["taskset", "-c", other_cores, *command], stdout=sys.stderr)
    while core_count and simulator.poll() is None:
        pin_nodes(simulator.pid, roles, set(cores[:core_count]))
        time.sleep(PINNING_INTERVAL_S)
    simulator.wait()


def format_round(figures: dict[str, Any], usage: dict[str, Any], times: RoundTimes) -> str:
    latencies_ms = [latency_s * 1e3 for _, latency_s in times.list_latencies()]
    p50, p99, maximum = (get_percentile(latencies_ms, percent) for percent in (50, 99, 100))
    receipts = list(times.receipts.values())
    rate = 0.8 * len(receipts) / (get_percentile(receipts, 90) - get_percentile(receipts, 10))
    verifier_cpu_s = sum(node["cpu_s"] for name, node in usage.items() if "verifier" in name)
    written_bytes = sum(node["disk_written_bytes"] for node in usage.values())
    published_ms, turnaround_ms = (
        (figures[key] or math.inf) * 1e3 for key in ("deadline_to_publish_s", "turnaround_s")
    )
    return (
        f"p50 {p50:.1f} p99 {p99:.1f} max {maximum:.0f} "
        f"published {published_ms:.0f} turnaround {turnaround_ms:.0f} ms; rate {rate:.0f}/s; "
        f"cpu {figures['service_cpu_s']:.1f} {verifier_cpu_s:.1f} s; "
        f"rss {figures['service_peak_rss_bytes'] / 1e6:.0f} written {written_bytes / 1e6:.0f} MB"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    parser.add_argument("--verifier-cores", type=int, help="the cores that only verifiers use")
    parser.add_argument("--stages", action="store_true", help="divide the latency into stages")
    # For minutes after many files were deleted, ext4 without a journal is slow to create others.
    parser.add_argument("--keep", action="store_true", help="keep the files of each run")
    arguments = parser.parse_args()
    if arguments.stages:
        os.environ.update(TRACE_ENVIRONMENT)
    exit_code = 0
    for workload in arguments.workloads:
        with ExitStack() as cleanup:
            directory = tempfile.mkdtemp()
            if not arguments.keep:
                cleanup.callback(shutil.rmtree, directory)
            report_path, history_path = Path(directory, "report"), Path(directory, "history")
            outputs: list[str | Path] = ["--report", report_path, "--history", history_path]
            cluster_directory = Path(directory, "cluster")
            outputs += ["--keep", cluster_directory]
            command = [arguments.binary.resolve(), "simulate", workload, *outputs]
            run_simulation(command, ["verifier"], arguments.verifier_cores or 0)
            report, rounds = json.loads(report_path.read_text()), read_rounds(history_path)
            stage_times = read_stage_times(cluster_directory.glob("nodes/*/node.log"))
        for figures in report["rounds"]:
            number = figures["round"]
            line = format_round(figures, report["node_usage"][str(number)], rounds[number])
            print(f"{workload.stem} {number}: {line}", flush=True)
            if stage_times:
                print(" ", format_stages(list_durations(stage_times, number, rounds[number])))
        if problems := report["invalid_reasons"] + report["violations"]:
            print(f"{workload.stem} FAILED: {problems[0]}", flush=True)
            exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
