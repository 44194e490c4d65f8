"""What a bank gets for an accepted submission."""

from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Clipping:
    """How an update was changed to satisfy the bounds of its round."""

    original_l2_norm: float
    """The L2 norm of the update before clipping."""
    l2_scale_factor: float
    """The factor, from 0 to 1, that was applied to every coordinate."""
    clipped_coordinate_count: int
    """The number of coordinates that still exceeded the coordinate bound, and were clamped."""
    are_statistics_clipped: bool = False
    """Whether a bound changed the running statistics. The other fields describe the weights."""

    @property
    def is_clipped(self) -> bool:
        """Whether a bound changed the weights or the running statistics."""
        are_weights_clipped = self.l2_scale_factor < 1 or self.clipped_coordinate_count > 0
        return are_weights_clipped or self.are_statistics_clipped


@dataclass(frozen=True)
class Receipt:
    """A verified acceptance. The update is in the next model, unless the round is aborted."""

    round_number: int
    submission_digest: str
    path: Path
    """The file with the coordinators' signatures, for `proofgate audit`."""
    clipping: Clipping | None
    """None for the answer to a query, or if another program quantized the submission itself."""
