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


class _Decision(NamedTuple):
    should_continue: bool
    position: _Position
    sequence_number: int
    """The number of the last collective call of all ranks, if it followed the last step, or 0."""

    def format_value(self) -> str:
        return " ".join(map(str, (int(self.should_continue), *self.position, self.sequence_number)))

    @staticmethod
    def parse_value(value: str) -> "_Decision":
        should_continue, *position, sequence_number = map(int, value.split())
        return _Decision(bool(should_continue), _Position(*position), sequence_number)


_FIRST_STEP_DECISION = _Decision(True, _Position(0, 0), 0)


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
        """The last known value in the store, which is a formatted `_Decision`."""
        self._checked_step_count: int | None = None
        self._collective_count: int | None = None
        """The count of collective calls at the first read after `_checked_step_count` steps."""
        self._is_last_step_local = False
        self._collective_step_count = 0
        """The count of the first reads that have followed a step with a collective call."""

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
        is_awaited = False
        if is_first_read := self._checked_step_count != self._step_count:
            count = _count_collective_calls(include_subgroups=True)
            self._is_last_step_local = count is not None and count == self._collective_count
            is_awaited = count is not None and not self._is_last_step_local
            self._collective_step_count += is_awaited and self._collective_count is not None
            self._checked_step_count, self._collective_count = self._step_count, count
        # Collective calls that have recurred, as in local SGD, can be in the next step too.
        if self._is_last_step_local and self._collective_step_count < 2:
            return seconds
        # A loop that takes no counted step, or no further one, must end while it can still submit.
        is_overdue = self._round.get_remaining_seconds() <= self._margin_seconds / 2
        if is_overdue and not is_awaited:
            return seconds
        if self._step_count == 0 and self._decision == _FIRST_STEP_DECISION.format_value():
            return seconds
        try:
            should_continue = self._decide_step(store, seconds > 0, is_first_read)
        except RuntimeError:  # The rank that served the store has exited.
            return seconds
        return max(seconds, _MIN_POSITIVE_SECONDS) if should_continue else 0.0

    def _decide_step(self, store: Any, has_time: bool, is_first_read: bool) -> bool:
        """Return whether the ranks continue. `has_time` counts if none has decided yet."""
        key = f"proofgate/{self._bank.get_key()}/{self._round.get_number()}"
        count = _count_collective_calls(include_subgroups=False) or 0
        start_count = count if self._step_collective_count is None else self._step_collective_count
        position = _Position(self._step_count, max(0, count - start_count))
        own = _Decision(has_time, position, count if position.collective_count else 0)
        # Gloo also counts `send` and `recv`, so the ranks' counts can differ. The first reads after
        # a step thus get one answer, whatever their `collective_count`.
        first_proposal = own if has_time else own._replace(position=_Position(self._step_count, 0))
        known_value = self._decision
        if not self._decision:
            value = first_proposal.format_value()
            self._decision = store.compare_set(key, "", value).decode()
            # The store of torchrun outlives its workers, whose counts start at 0 again.
            decided = _Decision.parse_value(self._decision)
            if decided.position.step_count > self._step_count and not _follow_one_call(
                own, decided
            ):
                self._decision = store.compare_set(key, self._decision, value).decode()
        while True:
            proposal = first_proposal
            if self._decision:
                decided = _Decision.parse_value(self._decision)
                if self._decision != known_value and _follow_one_call(own, decided):
                    # Before that call, the ranks can have taken different numbers of steps.
                    self._step_count = self._checked_step_count = decided.position.step_count
                    return decided.should_continue
                if not decided.should_continue:
                    return position < decided.position
                if position <= decided.position:
                    return True
                if decided.position.step_count == self._step_count:
                    proposal = own._replace(should_continue=has_time or is_first_read)
            stored = store.compare_set(key, self._decision, proposal.format_value()).decode()
            # A store without the key returns the expected value, as after a new process group.
            self._decision = "" if stored == self._decision else stored


_agreements: weakref.WeakValueDictionary[int, StepAgreement] = weakref.WeakValueDictionary()


def _get_store() -> Any:
    """Return None unless this process is one of several ranks."""
    module = sys.modules.get("torch.distributed.distributed_c10d")
    if module is None or not module.is_initialized() or module.get_world_size() == 1:
        return None
    return module._get_default_store()


def _follow_one_call(own: _Decision, other: _Decision) -> bool:
    """Return whether both follow the same collective call, with no step in between."""
    return own.sequence_number == other.sequence_number != 0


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
