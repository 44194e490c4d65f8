#!/usr/bin/env python3
"""Runs each workload of workloads/overloads/ at multiples of its capacity, and prints a table.

The first run has the file's own burst, far above the capacity, and measures that. The rate is
the receipts per second from the first send to the last receipt; its share is of the best run's.
"""

import argparse
import json
import re
import shutil
import tempfile
import tomllib
from pathlib import Path

from history import read_rounds
from measure import run_simulation

ROLES = ["coordinator", "ingest", "verifier"]


def run_workload(
    binary: Path, text: str, roles: list[str], log_directory: Path | None
) -> tuple[float, str]:
    """Returns the rate of the workload `text`, and its other figures. `roles` share one core."""
    with tempfile.TemporaryDirectory() as name:
        workload, report, history, cluster = (Path(name, file) for file in "wrhc")
        workload.write_text(text)
        outputs: list[str | Path] = ["--report", report, "--history", history, "--keep", cluster]
        run_simulation([binary, "simulate", workload, *outputs], roles, min(len(roles), 1))
        if log_directory:
            copy = Path(tempfile.mkdtemp(dir=log_directory))
            for path in [workload, report, history, *cluster.glob("nodes/*/node.log")]:
                shutil.copy(path, copy / f"{path.parent.name}-{path.name}")
        result, times = json.loads(report.read_text()), read_rounds(history)[1]
        log = "".join(path.read_text() for path in cluster.glob("nodes/*/node.log"))
    figures, last_receipt_s = result["rounds"][0], max(times.receipts.values(), default=0)
    alarms = {*re.findall(r'alarm="(\w+)"', log), *re.findall(r"resource, the (.+?) of th", log)}
    return len(times.receipts) / (last_receipt_s - min(times.honest_sends.values())), (
        f"{figures['bank_bytes_sent'] / len(times.honest_sends) / 1e3:.1f} | "
        f"{len(times.honest_sends) - len(times.receipts)} | {log.count(' leading ') - 1} | "
        f"{', '.join(sorted(alarms))} | {result['valid']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--binary", type=Path, default=Path("target/release/proofgate"))
    parser.add_argument("--factors", type=float, nargs="*", default=[3, 1.25])
    parser.add_argument("--logs", type=Path, help="a directory that keeps the logs of each run")
    arguments = parser.parse_args()
    print("| Workload | Load | Rate | Share | kB sent | No receipt | Elections | Alarms | Valid |")
    for path in arguments.workloads:
        text, binary = path.read_text(), arguments.binary.resolve()
        roles = [role for role in ROLES if path.stem in (f"{role}_cpu", "all_cpu")]
        workload = tomllib.loads(text)
        bank_count, window_s = workload["banks"]["count"], workload["arrival"]["burst_window_s"]
        runs = {window_s: run_workload(binary, text, roles, arguments.logs)}
        for factor in arguments.factors if runs[window_s][0] else []:
            scaled_s = bank_count / runs[window_s][0] / factor
            scaled = re.sub(r"burst_window_s = \S+", f"burst_window_s = {scaled_s}", text)
            duration_s = workload["round"]["duration_s"] + scaled_s
            scaled = re.sub(r"duration_s = \S+", f"duration_s = {duration_s}", scaled)
            scaled = re.sub(r"at_s = \S+", f"at_s = {-scaled_s - 4}", scaled)
            runs[scaled_s] = run_workload(binary, scaled, roles, arguments.logs)
        peak = max(rate for rate, _ in runs.values()) or 1
        for window_s, (rate, figures) in runs.items():
            load = bank_count / window_s / peak
            print(f"| {path.stem} | {load:.2f} | {rate:.1f} | {rate / peak:.0%} | {figures} |")


if __name__ == "__main__":
    main()
