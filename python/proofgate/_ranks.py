"""Makes the ranks of `torch.distributed` stop training after the same step.

Each rank has its own clock. If one starts another step while the others are in `submit`, their
collective calls are paired wrongly. So the first rank that reads `training_seconds` after a step
decides for all, in the store of the process group. That is no collective call: one rank alone may
read the time, or be the only one that uses this package. Ranks whose steps make no collective call
do not wait for each other, so each of them follows its own clock.

Between two optimizer steps, as with accumulated gradients, the ranks decide again after each
collective call that all of them make. Without one, as under `no_sync`, the decision holds: another
rank may already wait in the reduction of the gradients.
"""

import functools
import os
import sys
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple

from proofgate import _native
from proofgate._storage import is_sharded

# What a rank reports whose own time is over, after the decision to take another step.
_MIN_POSITIVE_SECONDS = 1e-6


class _Position(NamedTuple):
    step_count: int
    collective_count: int
    """The count of the collective calls of all ranks since the last step."""


class StepAgreement:
    """The training time of one bank in one round."""

    def __init__(self, bank: _native.Bank, training_round: _native.Round) -> None:
        self._bank, self._round = bank, training_round
        self._parameters: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._step_count = 0
        self._step_collective_count: int | None = None
        """The count of the collective calls of all ranks at the last step."""
        self._margin_seconds: float | None = None
        """None until a rank has loaded a module."""
        self._decision = ""
        """The last known value in the store: "continue" or "stop", and a `_Position`."""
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
            self._step_collective_count = _count_collective_calls(include_subgroups=False)

    def get_training_seconds(self) -> float:
        """Return this rank's training time, which reaches 0 after the same step on all ranks."""
        seconds = self._round.get_training_seconds()
        if self._margin_seconds is None or (store := _get_store()) is None:
            return seconds
        if is_first_read := self._checked_step_count != self._step_count:
            count = _count_collective_calls(include_subgroups=True)
            self._is_independent = count is not None and count == self._collective_count
            self._checked_step_count, self._collective_count = self._step_count, count
        if self._is_independent:
            return seconds
        # A loop that takes no counted step, or no further one, must end while it can still submit.
        is_overdue = self._round.get_remaining_seconds() <= self._margin_seconds / 2
        if is_overdue or (self._decision == "continue 0 0" and self._step_count == 0):
            return seconds
        try:
            should_continue = self._decide_step(store, seconds > 0, is_first_read)
        except RuntimeError:  # The rank that served the store has exited.
            return seconds
        return max(seconds, _MIN_POSITIVE_SECONDS) if should_continue else 0.0

    def _get_position(self) -> _Position:
        count = _count_collective_calls(include_subgroups=False)
        if count is None or self._step_collective_count is None:
            return _Position(self._step_count, 0)
        return _Position(self._step_count, max(0, count - self._step_collective_count))

    def _decide_step(self, store: Any, has_time: bool, is_first_read: bool) -> bool:
        """Return whether the ranks continue. `has_time` counts if none has decided yet."""
        key = f"proofgate/{self._bank.get_key()}/{self._round.get_number()}"
        position = self._get_position()
        # Gloo also counts `send` and `recv`, so the ranks' counts can differ. The first reads after
        # a step thus get one answer, whatever their `collective_count`.
        first_proposal = _format_decision(
            has_time, position if has_time else _Position(position.step_count, 0)
        )
        if not self._decision:
            self._decision = store.compare_set(key, "", first_proposal).decode()
            # The store of torchrun outlives its workers, whose counts start at 0 again.
            if _parse_decision(self._decision)[1].step_count > position.step_count:
                self._decision = store.compare_set(key, self._decision, first_proposal).decode()
        while True:
            should_continue, decided = _parse_decision(self._decision)
            if not should_continue:
                return position < decided
            if position <= decided:
                return True
            proposal = first_proposal
            if decided.step_count == position.step_count:
                proposal = _format_decision(has_time or is_first_read, position)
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


def _format_decision(should_continue: bool, position: _Position) -> str:
    action = "continue" if should_continue else "stop"
    return f"{action} {position.step_count} {position.collective_count}"


def _parse_decision(decision: str) -> tuple[bool, _Position]:
    action, *counts = decision.split()
    return action == "continue", _Position(*map(int, counts))


def _count_collective_calls(*, include_subgroups: bool) -> int | None:
    """Return this rank's count in its process groups, or None if a backend has no counter."""
    if _get_store() is None:
        return None
    module = sys.modules["torch.distributed.distributed_c10d"]
    try:
        return sum(
            group._get_sequence_number_for_group()
            for group in list(module._world.pg_map)
            if include_subgroups or group.size() == module.get_world_size()
        )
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
