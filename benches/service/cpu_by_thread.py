#!/usr/bin/env python3
"""Simulates a workload, and prints the service's CPU time by role and by thread name.

Those lines cover the whole run, and are divided by the number of banks. Times are in ms. The last
lines have the report's figures for each round.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path

ROLES = ("coordinator", "ingest", "verifier")
SAMPLE_INTERVAL_S = 0.5

Counters = dict[Path, tuple[str, str, Counter[str]]]


def sample_children(parent: Path, parent_role: str | None, counters: Counters) -> None:
    """Records the counters of each node among the descendants of the process `parent`."""
    for children in parent.glob("task/*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for process in (Path("/proc", pid) for pid in children.read_text().split()):
                arguments = (process / "cmdline").read_text().split("\0")[1:2]
                if role := parent_role or next((it for it in arguments if it in ROLES), None):
                    sample_process(process, role, counters)
                    sample_children(process, role, counters)


def sample_process(process: Path, role: str, counters: Counters) -> None:
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    user_ms, system_ms = (int(it) * 1_000 // os.sysconf("SC_CLK_TCK") for it in fields[11:13])
    totals = Counter(user=user_ms, system=system_ms, faults=int(fields[7]))
    counters[process] = (role, "all", totals)
    for thread in (process / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            cpu_ns, _, switch_count = map(int, (thread / "schedstat").read_text().split())
            values = Counter(time=cpu_ns // 1_000_000, switches=switch_count)
            counters[thread] = (role, (thread / "comm").read_text().strip(), values)


def sum_by_name(role: str, counters: Counters) -> dict[str, Counter[str]]:
    totals: dict[str, Counter[str]] = {}
    for owner, name, values in counters.values():
        if owner == role:
            totals.setdefault(name, Counter()).update(values)
    return totals


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    arguments = parser.parse_args()
    bank_count = tomllib.loads(arguments.workload.read_text())["banks"]["count"]
    counters: Counters = {}
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report")
        command = [arguments.binary.resolve(), "simulate", arguments.workload]
        simulator = subprocess.Popen([*command, "--report", report_path], stdout=sys.stderr)
        while simulator.poll() is None:
            sample_children(Path(f"/proc/{simulator.pid}"), None, counters)
            time.sleep(SAMPLE_INTERVAL_S)
        report = json.loads(report_path.read_text())
    for role in ROLES:
        for name, values in sum_by_name(role, counters).items():
            print(role, name, *(f"{key} {value / bank_count:.1f}" for key, value in values.items()))
    problems = report["invalid_reasons"] + report["violations"]
    if problems:
        print(f"FAILED: {problems[0]}")
    for figures in report["rounds"]:
        print(
            f"round {figures['round']}: turnaround {figures['turnaround_s']} s, "
            f"receipts {figures['receipt_latency_s']} s, "
            f"{figures['service_cpu_s'] * 1e3 / bank_count:.1f} ms per update"
        )
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main())
