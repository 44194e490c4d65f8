"""Makes the ranks of a sharded module stop training after the same step.

Each rank has its own clock. If one starts another step while the others are in `submit`, their
collective calls are paired wrongly. The ranks therefore agree after each step of an optimizer,
which all of them take, so that a single rank may still read `training_seconds` at any time.
"""

import sys
from typing import Any

from proofgate import _native
from proofgate._storage import is_sharded

# What a rank reports whose own time is over, after all have agreed on another step.
_MIN_POSITIVE_SECONDS = 1e-6


class _StepAgreement:
    def __init__(self, training_round: _native.Round) -> None:
        from torch.optim.optimizer import register_optimizer_step_post_hook

        self.training_round = training_round
        self.handle = register_optimizer_step_post_hook(self._reduce_seconds)
        self._margin_seconds = (
            training_round.get_remaining_seconds() - training_round.get_training_seconds()
        )
        self._agreed_seconds: Any = None

    def _reduce_seconds(self, optimizer: Any, *_: Any) -> None:
        parameters = (each for group in optimizer.param_groups for each in group["params"])
        if (parameter := next(filter(is_sharded, parameters), None)) is None:
            return
        torch, mesh = sys.modules["torch"], parameter.device_mesh
        seconds = torch.tensor(self.training_round.get_training_seconds(), device=mesh.device_type)
        for group in mesh.get_all_groups():
            torch.distributed.all_reduce(seconds, torch.distributed.ReduceOp.MIN, group)
        self._agreed_seconds = seconds

    def get_training_seconds(self) -> float:
        seconds = self.training_round.get_training_seconds()
        # A loop that takes no further step must end too, while it can still submit.
        is_overdue = self.training_round.get_remaining_seconds() <= self._margin_seconds / 2
        if self._agreed_seconds is None or is_overdue:
            return seconds
        return max(seconds, _MIN_POSITIVE_SECONDS) if self._agreed_seconds > 0 else 0.0


_agreement: _StepAgreement | None = None


def start_agreement(training_round: _native.Round) -> None:
    """Let the ranks agree on the training time of `training_round`, and of no earlier round."""
    global _agreement
    stop_agreement()
    _agreement = _StepAgreement(training_round)


def stop_agreement() -> None:
    global _agreement
    if _agreement is not None:
        _agreement.handle.remove()
    _agreement = None


def get_training_seconds(training_round: _native.Round) -> float:
    """Return this rank's training time, which reaches 0 after the same step on all ranks."""
    if _agreement is not None and _agreement.training_round is training_round:
        return _agreement.get_training_seconds()
    return training_round.get_training_seconds()
