"""Resets the running statistics of a PEFT base that the model lacks.

The published model is the common base plus the adapter. Training changes the statistics of that
base although its parameters are frozen, and no round publishes the change.
"""

import hashlib
from collections.abc import Collection
from typing import Any

from proofgate._sources import Source
from proofgate._storage import is_meta_tensor, is_sharded

# The record is an attribute of its layer, so a wrapper and a copy of the module have it too.
_RECORD_ATTRIBUTE = "_proofgate_base_statistics"
_SAMPLE_SIZE = 16


def reset_base_statistics(
    module: Any, source: Source, base_names: Collection[str], keep_statistics: bool
) -> list[str]:
    """Give the buffers in `base_names` their values of the first load, and list the changed ones.

    If the base has other parameters than then, the bank has loaded another, whose values count.
    """
    names = {id(source.tensors[name]): name for name in source.buffer_names if name in base_names}
    buffers = [
        (layer, key, buffer)
        for layer in module.modules()
        for key, buffer in layer.named_buffers(recurse=False)
        if id(buffer) in names and buffer.is_floating_point()
        if not (is_meta_tensor(buffer) or is_sharded(buffer))
    ]
    base_digest = _digest_parameters(source, base_names) if buffers else None
    changed_names = []
    for layer, key, buffer in buffers:
        records = vars(layer).setdefault(_RECORD_ATTRIBUTE, {})
        digest, values = records.get(key, (None, None))
        if digest != base_digest or values.shape != buffer.shape:
            records[key] = base_digest, buffer.detach().to("cpu", copy=True)
        elif not (keep_statistics or buffer.allclose(values.to(buffer), 0, 0, equal_nan=True)):
            buffer.data.copy_(values)
            changed_names.append(names[id(buffer)])
    return changed_names


def _digest_parameters(source: Source, base_names: Collection[str]) -> bytes:
    """Hash the first values of each frozen parameter, whatever its name and its device."""
    digest = hashlib.sha256()
    for name, tensor in source.tensors.items():
        if name in base_names and name in source.frozen_names and not is_meta_tensor(tensor):
            values = tensor.to_local() if is_sharded(tensor) else tensor
            digest.update(repr(values.flatten()[:_SAMPLE_SIZE].tolist()).encode())
    return digest.digest()
