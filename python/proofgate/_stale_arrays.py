"""Recognizes arrays that nothing links to a load, and that were trained from an earlier model.

They are far closer to that model than to the round's. Honest training could end there too, so the
caller can overrule this by naming the base.
"""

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

_samples: dict[str, dict[int, _Samples]] = {}
"""By bank and task, those of the first and the last models that were read, by their ended round."""


def record_trained_samples(matcher: Matcher, origin: Origin) -> None:
    history = _samples.setdefault(origin.bank.get_key(), {})
    if origin.ended_round not in history:
        history[origin.ended_round] = _sample_model(matcher)
        for ended_round in list(history)[1:-_MAX_MODEL_COUNT]:
            history.pop(ended_round, None)


def check_not_stale(matcher: Matcher, origin: Origin, tensors: Sequence[EncodedTensor]) -> None:
    """Fail if `tensors` are much closer to an earlier model than to that of `matcher`."""
    history = dict(_samples.get(origin.bank.get_key(), {}))
    if not (earlier := {it: history[it] for it in history if it < origin.ended_round}):
        return
    current = history.get(origin.ended_round) or _sample_model(matcher)
    trained = {it[0]: _sample_array(decode_tensor(*it)) for it in tensors if it[0] in current}
    # Other names and shapes have their own errors.
    names = [name for name in trained if trained[name].shape == current[name].shape]
    if not names:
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
            raise InvalidTensorError(
                f"the weights are much closer to the model after round {ended_round} than to the"
                " one that this round trains, so they would undo the rounds since. Train from this"
                " round's model; if you have, pass that model as base to submit"
            )


def _sample_model(matcher: Matcher) -> _Samples:
    names = (name for name in matcher.names if matcher.get_role(name) == "trained")
    return {name: _sample_array(matcher.copy_array(name)) for name in names}


def _sample_array(array: NDArray[Any]) -> NDArray[Any]:
    return array.flat[:: array.size // _SAMPLE_SIZE + 1].real.astype("f8")
