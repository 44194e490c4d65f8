"""Makes the ranks of `torch.distributed` stop training after the same step.

Each rank has its own clock. If one starts another step while the others are in `submit`, their
collective calls are paired wrongly. So the first rank that reads `training_seconds` after a step
decides for all, in the store of the process group. That is no collective call: one rank alone may
read the time, or be the only one that uses this package.
"""

import functools
import os
import sys
import weakref
from collections.abc import Iterable
from typing import Any

from proofgate import _native
from proofgate._storage import is_sharded

# What a rank reports whose own time is over, after the decision to take another step.
_MIN_POSITIVE_SECONDS = 1e-6


class StepAgreement:
    """The training time of one bank in one round."""

    def __init__(self, bank: _native.Bank, training_round: _native.Round) -> None:
        self._bank, self._round = bank, training_round
        self._parameters: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._step_count = 0
        self._margin_seconds: float | None = None
        """None until a rank has loaded a module."""
        self._decision = ""
        """The last known value in the store: "continue" or "stop", and the count of steps."""

    def track_parameters(self, parameters: Iterable[Any]) -> None:
        """Count the steps of each optimizer that has one of `parameters`, or a sharded one."""
        # A `Trainer` of transformers creates the process group after `load_into`.
        if _get_store() is None and "RANK" not in os.environ:
            return
        self._parameters.update({id(each): each for each in parameters})
        if self._margin_seconds is None:
            remaining_seconds = self._round.get_remaining_seconds()
            self._margin_seconds = remaining_seconds - self._round.get_training_seconds()
            _agreements[id(self)] = self
            _register_step_hook()

    def count_step(self, optimizer: Any) -> None:
        parameters = (each for group in optimizer.param_groups for each in group["params"])
        if any(id(each) in self._parameters or is_sharded(each) for each in parameters):
            self._step_count += 1

    def get_training_seconds(self) -> float:
        """Return this rank's training time, which reaches 0 after the same step on all ranks."""
        seconds = self._round.get_training_seconds()
        if self._margin_seconds is None or (store := _get_store()) is None:
            return seconds
        # A loop that takes no counted step, or no further one, must end while it can still submit.
        is_overdue = self._round.get_remaining_seconds() <= self._margin_seconds / 2
        if is_overdue or (self._decision == "continue 0" and self._step_count == 0):
            return seconds
        try:
            should_continue = self._decide_step(store, seconds > 0)
        except RuntimeError:  # The rank that served the store has exited.
            return seconds
        return max(seconds, _MIN_POSITIVE_SECONDS) if should_continue else 0.0

    def _decide_step(self, store: Any, has_time: bool) -> bool:
        """Return whether the ranks take another step. `has_time` counts if none has decided yet."""
        # The store of torchrun outlives its workers, whose counts start at 0 again.
        restart_count = os.environ.get("TORCHELASTIC_RESTART_COUNT")
        key = f"proofgate/{self._bank.get_key()}/{self._round.get_number()}/{restart_count}"
        step_count = self._step_count
        proposal = f"{'continue' if has_time else 'stop'} {step_count}"
        while True:
            action, _, decided_count = self._decision.partition(" ")
            if action == "stop":
                return step_count < int(decided_count)
            if action == "continue" and step_count <= int(decided_count):
                return True
            stored = store.compare_set(key, self._decision, proposal).decode()
            # A store without the key returns the expected value, as after a new process group.
            self._decision = "" if stored == self._decision else stored


_agreements: weakref.WeakValueDictionary[int, StepAgreement] = weakref.WeakValueDictionary()


def _get_store() -> Any:
    """Return None unless this process is one of several ranks."""
    module = sys.modules.get("torch.distributed.distributed_c10d")
    if module is None or not module.is_initialized() or module.get_world_size() == 1:
        return None
    return module._get_default_store()


@functools.cache
def _register_step_hook() -> None:
    from torch.optim.optimizer import register_optimizer_step_post_hook

    register_optimizer_step_post_hook(sys.modules["torch"].compiler.disable(_count_steps))


def _count_steps(optimizer: Any, *_: Any) -> None:
    for reference in _agreements.valuerefs():
        if (agreement := reference()) is not None:
            agreement.count_step(optimizer)
