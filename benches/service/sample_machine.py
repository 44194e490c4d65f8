#!/usr/bin/env python3
"""Prints the cumulative counters of this machine's usable cores as JSON lines, without end.

`time_table.py` reads them.
"""

import argparse
import json
import os
import time
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 0.25
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_counters(pids: dict[str, str], interface: str) -> dict[str, float]:
    """Returns times in seconds and sizes in bytes. A process that has exited has no key."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    columns = zip(*(map(int, row[1:9]) for row in rows if row[0] in names), strict=True)
    user, nice, system, idle, iowait, irq, softirq, steal = (
        sum(column) / TICKS_PER_S for column in columns
    )
    counters = {
        "time": time.time(),
        "busy": user + nice + system + irq + softirq,
        "idle": idle,
        "iowait": iowait,
        "steal": steal,
    }
    for key in ("rx_bytes", "tx_bytes"):
        counters[key] = int(Path("/sys/class/net", interface, "statistics", key).read_text())
    disks = (path.with_name("stat") for path in Path("/sys/block").glob("*/device"))
    counters["written_bytes"] = sum(int(disk.read_text().split()[6]) * 512 for disk in disks)
    for role, pid in pids.items():
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            counters[f"cpu.{role}"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
            counters[f"rss.{role}"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network interface of the nodes")
    parser.add_argument("processes", nargs="+", metavar="ROLE=PID")
    arguments = parser.parse_args()
    pids = dict(process.split("=") for process in arguments.processes)
    while True:
        print(json.dumps(read_counters(pids, arguments.interface)), flush=True)
        time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
