"""Recognizes weights that come from an earlier model by their values, whatever load they follow.

Only a repeated submission is refused. Other weights that are far closer to an earlier model than to
the round's get a warning: after a temporary shift of the data, honest training leads there too.
"""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from proofgate._kept import Origin
from proofgate._matching import Matcher
from proofgate._precision import round_array
from proofgate._tensors import EncodedTensor, decode_tensor
from proofgate.errors import InvalidTensorError

_Samples = dict[str, NDArray[Any]]

_SAMPLE_SIZE = 256
_MAX_MODEL_COUNT = 16
# journal/bugs/stale-module-undoes-later-rounds.md has the measurements behind this value.
_MAX_DISTANCE_RATIO = 0.5
# A step with fewer distinct values is easily reversed by chance.
_MIN_DISTINCT_COUNT = 16

_logger = logging.getLogger("proofgate")

_samples: dict[str, dict[int, _Samples]] = {}
"""By bank and task, those of the first and the last models that were read, by their ended round."""
_submissions: dict[str, dict[int, tuple[_Samples, _Samples]]] = {}
"""In the same way, those of a model and of the weights that were submitted for it."""


def record_trained_samples(matcher: Matcher, origin: Origin) -> None:
    history = _samples.setdefault(origin.bank.get_key(), {})
    if origin.ended_round not in history:
        history[origin.ended_round] = _sample_model(matcher)
        _remove_old_entries(history)


def check_not_stale(
    matcher: Matcher, origin: Origin, tensors: Sequence[EncodedTensor], is_module: bool
) -> None:
    """Fail if a module repeats its submission for another model, and record `tensors` otherwise.

    Plain arrays are exempt, since a solver that ignores its start returns the same ones each time.
    """
    key = origin.bank.get_key()
    current = _samples.get(key, {}).get(origin.ended_round) or _sample_model(matcher)
    trained = {it[0]: _sample_array(decode_tensor(*it)) for it in tensors if it[0] in current}
    # Other names and shapes have their own errors.
    trained = {name: it for name, it in trained.items() if it.shape == current[name].shape}
    submissions = _submissions.setdefault(key, {})
    for ended_round, earlier in list(submissions.items()) if is_module else ():
        if _repeats_submission(current, trained, *earlier):
            raise InvalidTensorError(
                "the weights equal those that were trained from the model after round"
                f" {ended_round}, so they would undo the rounds since. Train from this round's"
                " model, and keep no checkpoint or best state across rounds. For a solver that"
                " ignores its start, pass a plain dict or a list of arrays"
            )
    submissions[origin.ended_round] = current, trained
    _remove_old_entries(submissions)
    _warn_if_closer(origin, current, trained)


def _repeats_submission(
    start: _Samples, trained: _Samples, earlier_start: _Samples, earlier_trained: _Samples
) -> bool:
    """Return whether all values that the earlier training has changed recur from another start."""
    repeated: set[float] = set()
    for name, earlier in earlier_trained.items():
        if not (is_changed := earlier != earlier_start[name]).any():
            continue
        values = trained.get(name)
        if values is None or values.shape != earlier.shape or (values != earlier)[is_changed].any():
            return False
        # A 16-bit module has the same start in two close models, and a step may leave it there.
        for dtype_name in "BF16", "F16":
            rounded_start = round_array(start[name], dtype_name)
            is_changed &= rounded_start != round_array(earlier_start[name], dtype_name)
            is_changed &= (values != rounded_start) & (values != start[name])
        repeated.update(values[is_changed])
    return len(repeated) >= _MIN_DISTINCT_COUNT


def _remove_old_entries(history: dict[int, Any]) -> None:
    for ended_round in list(history)[1:-_MAX_MODEL_COUNT]:
        history.pop(ended_round, None)


def _warn_if_closer(origin: Origin, current: _Samples, trained: _Samples) -> None:
    history, names = dict(_samples.get(origin.bank.get_key(), {})), list(trained)
    earlier = {it: history[it] for it in history if it < origin.ended_round}
    if not (names and earlier):
        return

    def join_samples(samples: _Samples) -> NDArray[Any]:
        return np.concatenate([samples[name] for name in names])

    def measure_distance(values: NDArray[Any]) -> float:
        with np.errstate(all="ignore"):
            return float(np.linalg.norm(join_samples(trained) - values))

    start = join_samples(current)
    rounded_starts = [round_array(start, dtype_name) for dtype_name in ("BF16", "F16")]
    max_distance = _MAX_DISTANCE_RATIO * min(map(measure_distance, [start, *rounded_starts]))
    for ended_round, samples in sorted(earlier.items(), reverse=True):
        if (
            all(name in samples and samples[name].shape == current[name].shape for name in names)
            and measure_distance(values := join_samples(samples)) < max_distance
            and len(np.unique(np.abs(values - start).astype("f2"))) >= _MIN_DISTINCT_COUNT
            # After a rollback, training leads to the models that it has discarded.
            and not origin.bank.has_replacement(ended_round + 1, origin.ended_round)
        ):
            _logger.warning(
                "the weights are much closer to the model after round %d than to the one that this"
                " round trains; unless their training has started from this round's model, they"
                " undo the rounds since",
                ended_round,
            )
            return


def _sample_model(matcher: Matcher) -> _Samples:
    names = (name for name in matcher.names if matcher.get_role(name) == "trained")
    return {name: _sample_array(matcher.copy_array(name)) for name in names}


def _sample_array(array: NDArray[Any]) -> NDArray[Any]:
    return array.flat[:: array.size // _SAMPLE_SIZE + 1].real.astype("f8")
