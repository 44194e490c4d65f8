"""Divides the receipt latency into stages, from the trace records of the nodes."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from history import RoundTimes

# The environment under which nodes write the records.
TRACE_ENVIRONMENT = {
    "PROOFGATE_LOG": "warn,openraft=off,proofgate=info,proofgate_node::stage=trace,"
    "proofgate_node::coordinator::finalizer=debug",
    "PROOFGATE_LOG_FORMAT": "json",
}
# Each stage, with the number of records that complete it: two sites store and verify every body.
NODE_STAGES = {
    "received": 1,
    "stored": 2,
    "taken": 2,
    "verified": 2,
    "checked": 1,
    "decided": 1,
    "answered": 1,
}

# The Unix times of the records, by round, bank and stage.
StageTimes = dict[tuple[int, int, str], list[float]]


def read_stage_times(logs: Iterable[Path]) -> StageTimes:
    times: StageTimes = defaultdict(list)
    for path in logs:
        for line in path.read_text().splitlines():
            if '"stage":' in line:
                record = json.loads(line)
                time_s = datetime.fromisoformat(record["timestamp"]).timestamp()
                for bank in json.loads(record["banks"]):
                    times[record["round"], bank, record["stage"]].append(time_s)
    return times


def list_durations(times: StageTimes, number: int, sends: RoundTimes) -> dict[str, list[float]]:
    """Returns the seconds that the honest banks of round `number` spent in each stage."""
    durations = defaultdict(list)
    for submission, receipt_s in sends.receipts.items():
        if submission in sends.honest_sends:
            bank = sends.banks[submission]
            ends = [("sent", sends.honest_sends[submission])]
            for stage, count in NODE_STAGES.items():
                # A leased submission skips some stages.
                records = sorted(times[number, bank, stage])[:count]
                ends.append((stage, max(records, default=ends[-1][1])))
            for (_, start_s), (stage, end_s) in pairwise([*ends, ("saved", receipt_s)]):
                durations[stage].append(end_s - start_s)
    return durations


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def format_stages(durations: dict[str, list[float]]) -> str:
    """Formats each stage's median, and its mean over the slowest 1% of the receipts, in ms."""
    totals = [sum(row) for row in zip(*durations.values(), strict=True)]
    threshold = get_percentile(totals, 99)
    slowest = [index for index, total in enumerate(totals) if total >= threshold]
    return "; ".join(
        f"{stage} {median(values) * 1e3:.1f} {mean(values[index] for index in slowest) * 1e3:.1f}"
        for stage, values in durations.items()
    )
