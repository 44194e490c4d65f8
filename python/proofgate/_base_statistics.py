"""Resets the running statistics of a PEFT base that the model lacks.

The published model is the common base plus the adapter. Training changes the statistics of that
base although its parameters are frozen, and no round publishes the change.
"""

import sys
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from proofgate._precision import round_array
from proofgate._sources import Source
from proofgate._storage import is_meta_tensor, is_sharded

# The record is an attribute of its layer, so a wrapper and a copy of the module have it too.
_RECORD_ATTRIBUTE = "_proofgate_base_statistics"
_SAMPLE_SLICE_COUNT = 8
_SAMPLE_SLICE_LENGTH = 2
_MIN_RELATIVE_TOLERANCE = 1e-5


class _Sample(NamedTuple):
    values: NDArray[Any]
    tolerance: float
    """The absolute error of rounding, as by `merge_adapter` and `unmerge_adapter`."""


def reset_base_statistics(
    module: Any, source: Source, base_names: Collection[str], keep_statistics: bool
) -> list[str]:
    """Give the buffers in `base_names` their values of the first load, and list the changed ones.

    If the base has other parameters than then, the bank has loaded another, whose values count.
    A conversion to 16 bits and back changes neither the base nor, for the list, a buffer.
    """
    names = {id(source.tensors[name]): name for name in source.buffer_names if name in base_names}
    buffers = [
        (layer, key, buffer)
        for layer in module.modules()
        for key, buffer in layer.named_buffers(recurse=False)
        if id(buffer) in names and buffer.is_floating_point()
        if not (is_meta_tensor(buffer) or is_sharded(buffer))
    ]
    samples = _sample_parameters(source, base_names) if buffers else []
    compared_samples, is_same_base = None, False
    changed_names = []
    for layer, key, buffer in buffers:
        records = vars(layer).setdefault(_RECORD_ATTRIBUTE, {})
        previous_samples, values = records.get(key, ([], None))
        if previous_samples is not compared_samples:
            compared_samples = previous_samples
            is_same_base = any(
                _are_samples_close(samples, previous_samples, dtype_name)
                for dtype_name in (None, "BF16", "F16")
            )
        if values is None or not is_same_base or values.shape != buffer.shape:
            values = buffer.detach().to("cpu", copy=True)
        elif not (keep_statistics or buffer.allclose(values.to(buffer), 0, 0, equal_nan=True)):
            if not _is_rounded_copy(buffer, values):
                changed_names.append(names[id(buffer)])
            buffer.data.copy_(values)
        records[key] = samples, values
    return changed_names


def _sample_parameters(source: Source, base_names: Collection[str]) -> list[_Sample]:
    """Copy evenly spaced values of each frozen parameter, whatever its name and its device."""
    samples = []
    for name, tensor in source.tensors.items():
        if name in base_names and name in source.frozen_names and not is_meta_tensor(tensor):
            local = tensor.to_local() if is_sharded(tensor) else tensor
            flat = local.flatten()
            last_start = max(0, len(flat) - _SAMPLE_SLICE_LENGTH)
            starts = np.linspace(0, last_start, _SAMPLE_SLICE_COUNT, dtype=int).tolist()
            slices = [flat[start : start + _SAMPLE_SLICE_LENGTH].tolist() for start in starts]
            values = np.nan_to_num(slices, posinf=0, neginf=0)
            epsilon = 0.0
            if local.is_floating_point():
                epsilon = sys.modules["torch"].finfo(local.dtype).eps
            relative_tolerance = max(4 * epsilon, _MIN_RELATIVE_TOLERANCE)
            samples.append(_Sample(values, relative_tolerance * np.abs(values).max(initial=0)))
    return samples


def _is_rounded_copy(buffer: Any, values: Any) -> bool:
    return any(buffer.equal(rounded.to(buffer)) for rounded in (values.bfloat16(), values.half()))


def _are_samples_close(
    samples: list[_Sample], previous_samples: list[_Sample], dtype_name: str | None
) -> bool:
    """Return whether `samples` can be `previous_samples`, after rounding to `dtype_name` if any."""

    def is_close(new: _Sample, old: _Sample) -> bool:
        if new.values.shape != old.values.shape:
            return False
        if dtype_name is None:
            return np.allclose(new.values, old.values, 0, max(new.tolerance, old.tolerance))
        # The epsilon of the dtype as a tolerance would also admit a fine-tuned base.
        low, high = (round_array(old.values + sign * old.tolerance, dtype_name) for sign in (-1, 1))
        return np.allclose(new.values, np.clip(new.values, low, high), 0, new.tolerance)

    return len(samples) == len(previous_samples) and all(map(is_close, samples, previous_samples))
