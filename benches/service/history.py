"""Reads the send times and the answer times of each round from a recorded history."""

import fileinput
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class RoundTimes:
    """The times of one round, in Unix seconds. Submissions are keyed by id."""

    deadline_s: float = 0.0
    honest_sends: dict[str, float] = field(default_factory=dict)
    banks: dict[str, int] = field(default_factory=dict)
    receipts: dict[str, float] = field(default_factory=dict)
    model_reads: list[float] = field(default_factory=list)

    def list_latencies(self) -> list[tuple[float, float]]:
        """Returns each honest bank's send time and receipt latency, which may be infinite."""
        return [
            (send_s, self.receipts.get(submission, float("inf")) - send_s)
            for submission, send_s in self.honest_sends.items()
        ]


def read_rounds(*paths: Path) -> dict[int, RoundTimes]:
    """Returns the times by round number. A resent submission counts with its first receipt."""
    rounds: dict[int, RoundTimes] = defaultdict(RoundTimes)
    with fileinput.input(paths) as lines:
        for event in map(json.loads, lines):
            match event:
                case {"event": "announcement"}:
                    rounds[event["round"]].deadline_s = event["deadline_s"]
                case {"event": "submission", "behavior": "honest"}:
                    rounds[event["round"]].honest_sends[event["id"]] = event["scheduled_s"]
                    rounds[event["round"]].banks[event["id"]] = event["bank"]
                case {"event": "answer", "outcome": {"accepted": _}}:
                    receipts, time_s = rounds[event["round"]].receipts, event["time_s"]
                    receipts[event["id"]] = min(time_s, receipts.get(event["id"], time_s))
                case {"event": "model_read"}:
                    rounds[event["round"]].model_reads.append(event["time_s"])
    return rounds
