"""Makes the ranks of `torch.distributed` stop training after the same step.

Each rank has its own clock. If one starts another step while the others are in `submit`, their
collective calls are paired wrongly. So the first rank that reads `training_seconds` after a step
decides for all, in the store of the process group. That is no collective call: one rank alone may
read the time, or be the only one that uses this package. Ranks whose steps make no collective call
do not wait for each other, so each of them follows its own clock.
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
        self._checked_step_count: int | None = None
        self._collective_count: int | None = None
        """The count of collective calls at the first read after `_checked_step_count` steps."""
        self._is_independent = False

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
        if self._checked_step_count != self._step_count:
            count = _count_collective_calls()
            self._is_independent = count is not None and count == self._collective_count
            self._checked_step_count, self._collective_count = self._step_count, count
        if self._is_independent:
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
        key = f"proofgate/{self._bank.get_key()}/{self._round.get_number()}"
        step_count = self._step_count
        proposal = f"{'continue' if has_time else 'stop'} {step_count}"
        if not self._decision:
            self._decision = store.compare_set(key, "", proposal).decode()
            # The store of torchrun outlives its workers, whose counts start at 0 again.
            if int(self._decision.split()[1]) > step_count:
                self._decision = store.compare_set(key, self._decision, proposal).decode()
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


def _count_collective_calls() -> int | None:
    """Return this rank's count in all process groups, or None if a backend has no counter."""
    try:
        groups = list(sys.modules["torch.distributed.distributed_c10d"]._world.pg_map)
        return sum(group._get_sequence_number_for_group() for group in groups)
    except (AttributeError, RuntimeError):
        return None


@functools.cache
def _register_step_hook() -> None:
    from torch.optim.optimizer import register_optimizer_step_post_hook

    register_optimizer_step_post_hook(sys.modules["torch"].compiler.disable(_count_steps))


def _count_steps(optimizer: Any, *_: Any) -> None:
    for reference in _agreements.valuerefs():
        if (agreement := reference()) is not None:
            agreement.count_step(optimizer)
