#!/usr/bin/env python3
"""Plots the arrivals and the receipt latencies of one round of a history. It needs matplotlib."""

import argparse
import math
from pathlib import Path

import matplotlib.pyplot as plt
from history import read_rounds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("--round", type=int, default=1)
    arguments = parser.parse_args()
    times = read_rounds(arguments.history)[arguments.round]
    sends_s = [send_s - times.deadline_s for send_s, _ in times.list_latencies()]
    latencies_ms = [latency_s * 1e3 for _, latency_s in times.list_latencies()]
    turnaround_ms = (max(times.model_reads) - times.deadline_s) * 1e3

    figure, (arrivals, receipts) = plt.subplots(2, sharex=True, figsize=(8, 5), layout="tight")
    arrivals.hist(sends_s, bins=range(math.floor(min(sends_s)), 1), color="tab:gray")
    arrivals.set(
        ylabel="Submissions per second",
        title=f"{len(sends_s):,} honest banks; all have the next model "
        f"{turnaround_ms:.0f} ms after the deadline",
    )
    receipts.scatter(sends_s, latencies_ms, s=4, alpha=0.5)
    receipts.set(xlabel="Send time relative to the deadline (s)", ylabel="Receipt latency (ms)")
    receipts.set_ylim(bottom=0)
    for axes in (arrivals, receipts):
        axes.axvline(0, color="tab:red", linestyle="--")
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(arguments.image, dpi=110)


if __name__ == "__main__":
    main()
