#!/usr/bin/env python3
"""Simulates the first round of a workload, and prints the service's CPU per update by role and by thread name.

A role's line has its user and system time in ms and its page faults, and then the ms and the context switches of its
threads. Those lines cover the whole run. The last line is the report's figure, which covers the round.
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
    """Records the counters of each node among the descendants of the process `parent`, and of its threads."""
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
    counters[process] = (role, "all", Counter(user=user_ms, system=system_ms, faults=int(fields[7])))
    for thread in (process / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            cpu_ns, _, switch_count = map(int, (thread / "schedstat").read_text().split())
            values = Counter(ms=cpu_ns // 1_000_000, switches=switch_count)
            counters[thread] = (role, (thread / "comm").read_text().strip(), values)


def format_role(role: str, counters: Counters, bank_count: int) -> str:
    totals: dict[str, Counter[str]] = {}
    for owner, name, values in counters.values():
        if owner == role:
            totals.setdefault(name, Counter()).update(values)
    groups = (
        " ".join([name, *(f"{value / bank_count:.1f}" for value in values.values())])
        for name, values in totals.items()
    )
    return f"{role}: {'; '.join(groups)}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    arguments = parser.parse_args()
    bank_count = tomllib.loads(arguments.workload.read_text())["banks"]["count"]
    counters: Counters = {}
    series, start = [], time.time()
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report")
        command = [arguments.binary.resolve(), "simulate", arguments.workload, "--report", report_path]
        simulator = subprocess.Popen(command, stdout=sys.stderr)
        while simulator.poll() is None:
            sample_children(Path(f"/proc/{simulator.pid}"), None, counters)
            if time.time() - start > 3 * len(series):
                series.append([sum(v["user"] + v["system"] for r, _, v in counters.values() if r == role) for role in ROLES])
            time.sleep(SAMPLE_INTERVAL_S)
        report = json.loads(report_path.read_text())
    for index, role in enumerate(ROLES):
        print(format_role(role, counters, bank_count))
        print("  cores:", *(f"{(b[index] - a[index]) / 3000:.1f}" for a, b in zip(series, series[1:])))
    figures = report["rounds"][0]
    problems = report["invalid_reasons"] + report["violations"]
    print(f"turnaround {figures['turnaround_s']} s; receipts {figures['receipt_latency_s']}; rss {figures['service_peak_rss_bytes'] >> 20}")
    print(f"problems: {str(problems)[:200]}")
    print(f"{figures['service_cpu_s'] * 1e3 / bank_count:.1f} ms per update")
    return 0


if __name__ == "__main__":
    sys.exit(main())
