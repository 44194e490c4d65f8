#!/usr/bin/env python3
"""Prints where the time of a run across machines went, as Markdown tables.

Each DIRECTORY holds one machine's files: the logs of its nodes (`*.log`, written under the
environment of `stages.py`), its histories (`*.jsonl`) and `samples`, from `sample_machine.py`.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import mean
from typing import Any

from history import read_rounds
from stages import format_stages, get_percentile, list_durations, read_stage_times

BURST_S = 30
ROLES = ("coordinator", "ingest", "verifier")
# The phases that a machine ends with its last record of a stage or message.
MACHINE_PHASES = {
    "Closed": "Coordinators: the round is closed",
    "stored": "Ingest nodes: the last body is stored",
    "verified": "Verifiers: the last verdict",
    "signed the seal": "Coordinators: the last fold is done, and the seal signed",
    "unmasking": "Coordinators: the mask sums have arrived",
    "signed the certificate": "Coordinators: the audit has passed, and the certificate is signed",
}

Record = dict[str, Any]


@dataclass
class Machine:
    name: str
    records: list[Record]
    events: list[Record]
    samples: list[dict[str, float]]

    def get_kind(self) -> str:
        return " and ".join(it for it in ROLES if f"cpu.{it}" in self.samples[0]) or "banks"

    def find_last_time(self, number: int, phase: str) -> float | None:
        for record in reversed(self.records):
            names = map(record.get, ("stage", "phase", "message"))
            if record.get("round") == number and phase in names:
                return datetime.fromisoformat(record["timestamp"]).timestamp()
        return None

    def measure_growth(self, start_s: float, end_s: float) -> dict[str, float]:
        """Returns the growth of each counter over the samples that enclose the interval."""
        earlier = [it for it in self.samples if it["time"] <= start_s] or self.samples[:1]
        later = [it for it in self.samples if it["time"] >= end_s] or self.samples[-1:]
        return {key: value - earlier[-1][key] for key, value in later[0].items()}


def read_json_lines(paths: Iterable[Path]) -> list[Record]:
    lines = (line for path in paths for line in path.read_text().splitlines())
    return [json.loads(line) for line in lines if line.startswith("{")]


def read_machine(directory: Path) -> Machine:
    files = (directory.glob(pattern) for pattern in ("*.log", "*.jsonl", "samples"))
    return Machine(str(directory), *map(read_json_lines, files))


def print_table(header: str, rows: Iterable[list[str]]) -> None:
    print(f"\n| {header} |\n|---{'|--:' * header.count('|')}|")
    for row in rows:
        print(f"| {' | '.join(row)} |")


def format_usage(machines: list[Machine], start_s: float, end_s: float) -> list[str]:
    """Formats the mean shares of the cores' time and the mean rates, with the least idle share."""
    rows = []
    for machine in machines:
        growth = machine.measure_growth(start_s, end_s)
        own_s = sum(value for key, value in growth.items() if key.startswith("cpu."))
        times = [own_s, growth["busy"] - own_s, growth["steal"], growth["iowait"], growth["idle"]]
        sizes = (growth[key] for key in ("rx_bytes", "tx_bytes", "written_bytes"))
        shares = [100 * it / sum(times) for it in times]
        rows.append(shares + [it / growth["time"] / 1e6 for it in sizes])
    means = [mean(column) for column in zip(*rows, strict=True)]
    return [f"{it:.0f}" for it in (*means[:5], min(row[4] for row in rows), *means[5:])]


def describe_banks(times: dict[int, float], submissions: dict[int, Record]) -> str:
    """Counts the 1% of the banks with the largest times by link, behavior and machine."""
    threshold = get_percentile(list(times.values()), 99)
    last = [submissions[bank] for bank, time in times.items() if time > threshold]
    links = Counter(round(it.get("link", {}).get("header_transit_s", 0) * 1e3) for it in last)
    behaviors, machines = (Counter(it[key] for it in last) for key in ("behavior", "machine"))
    return f"round trips in ms {dict(links)}; {dict(behaviors)}; {machines.most_common(3)}"


def print_round(number: int, deadline_s: float, machines: list[Machine]) -> None:
    submissions: dict[int, Record] = {}
    receipts, reads = {}, {}
    for machine in machines:
        for event in reversed(machine.events):
            match event if event.get("round") == number else None:
                case {"event": "submission", "bank": bank}:
                    submissions[bank] = event | {"machine": machine.name}
                case {"event": "answer", "bank": bank, "outcome": {"accepted": _}}:
                    receipts[bank] = event["time_s"]
                case {"event": "model_read", "bank": bank}:
                    reads[bank] = event["time_s"]
    phases = {"Banks: the upload starts": [it["scheduled_s"] for it in submissions.values()]}
    for phase, title in MACHINE_PHASES.items():
        phases[title] = list(filter(None, (it.find_last_time(number, phase) for it in machines)))
    phases["Banks: the receipt is saved"] = list(receipts.values())
    phases["Banks: the model is verified"] = list(reads.values())
    print_table(
        "Seconds after the deadline | Count | Half | 90% | 99% | Last",
        (
            [title, str(len(times))]
            + [f"{get_percentile(times, it) - deadline_s:.2f}" for it in (50, 90, 99, 100)]
            for title, times in phases.items()
            if times
        ),
    )

    published_s, delivered_s = min(reads.values()), get_percentile(list(reads.values()), 90)
    intervals = {
        "Burst": (deadline_s - BURST_S, deadline_s),
        "Close": (deadline_s, published_s),
        "Delivery to 90%": (published_s, delivered_s),
    }
    survivors = defaultdict(list)
    for machine in machines:
        if machine.samples[-1]["time"] >= delivered_s:
            survivors[machine.get_kind()].append(machine)
    print_table(
        "Phase and machines | Own CPU, % | Other CPU | Stolen | Disk wait | Idle | Least idle | "
        "In, MB/s | Out | Written",
        (
            [f"{name}: {kind}", *format_usage(group, *interval)]
            for name, interval in intervals.items()
            for kind, group in sorted(survivors.items(), reverse=True)
        ),
    )

    start_s = min(phases["Banks: the upload starts"])
    growths = [it.measure_growth(start_s, max(reads.values())) for it in machines]
    for role in ROLES:
        cpu_ms = 1e3 * sum(it.get(f"cpu.{role}", 0) for it in growths) / len(submissions)
        rss = max(sample.get(f"rss.{role}", 0) for it in machines for sample in it.samples)
        print(f"\n{role}: {cpu_ms:.0f} ms per update, {rss / 1e9:.1f} GB at most", end="")
    latencies = {bank: it - submissions[bank]["scheduled_s"] for bank, it in receipts.items()}
    print("\nSlowest receipts:", describe_banks(latencies, submissions))
    print("Last receipts:", describe_banks(receipts, submissions))
    print("Last models:", describe_banks(reads, submissions))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY")
    directories = parser.parse_args().directories
    machines = list(map(read_machine, directories))
    rounds = read_rounds(*(path for it in directories for path in it.glob("*.jsonl")))
    stage_times = read_stage_times(path for it in directories for path in it.glob("*.log"))
    for number, times in sorted(rounds.items()):
        if times.model_reads and times.receipts:
            print(f"\n## Round {number}")
            print_round(number, times.deadline_s, machines)
            stages = format_stages(list_durations(stage_times, number, times))
            print("Stages of a receipt, median and slowest 1%, in ms:", stages)


if __name__ == "__main__":
    main()
