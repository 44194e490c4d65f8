"""What the processes of one Flower run are told, and what they report."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

Mode = Literal["fedavg", "running-sum", "secagg+"]

# A client reports this many evenly spaced coordinates, with which each model is checked.
SAMPLE_COUNT = 512


@dataclass(frozen=True)
class Job:
    mode: Mode
    address: str
    certificate: bytes
    private_key: bytes
    dimension: int
    duration_s: float
    send_offsets_s: list[list[float]]
    """By round and client: the scheduled send time, relative to the round's deadline."""

    def count_clients(self) -> int:
        return len(self.send_offsets_s[0])

    def sample_vector(self, vector: NDArray[np.float32]) -> NDArray[np.float32]:
        return vector[:: max(1, self.dimension // SAMPLE_COUNT)].copy()


@dataclass(frozen=True)
class RoundStart:
    """The server's state when a round begins. Rounds count from 0, and times are Unix times."""

    round_index: int
    deadline_s: float
    cpu_s: float
    peak_rss_bytes: int


@dataclass(frozen=True)
class ModelRead:
    """A client holds the model from which a round starts."""

    round_index: int
    time_s: float
    sample: NDArray[np.float32]


@dataclass(frozen=True)
class UpdateSent:
    """A client hands its update to Flower, `delay_s` after its scheduled time."""

    round_index: int
    delay_s: float
    sample: NDArray[np.float32]


Event = RoundStart | ModelRead | UpdateSent
