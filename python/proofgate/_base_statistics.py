"""Resets the running statistics of a PEFT base that the model lacks.

The published model is the common base plus the adapter. Training changes the statistics of that
base although its parameters are frozen, and no round publishes the change. The original
values are also saved, since a process can restart from a checkpoint that has the changed ones.
"""

import hashlib
import logging
import os
import threading
from collections.abc import Collection, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from proofgate._base_fingerprints import check_base, list_mismatched_names
from proofgate._names import format_names
from proofgate._sources import Source
from proofgate._storage import is_meta_tensor, is_sharded
from proofgate.errors import InvalidTensorError

# The record is an attribute of its layer, so a wrapper and a copy of the module have it too.
_RECORD_ATTRIBUTE = "_proofgate_base_record"
# Its entry with the directories that have the record. No buffer has this name.
_PATHS_KEY = "."
_SAMPLE_SIZE = 32

_logger = logging.getLogger("proofgate")


def reset_base_statistics(
    module: Any,
    source: Source,
    base_names: Collection[str],
    fingerprints: Mapping[str, str],
    keep_statistics: bool,
    is_new_base: bool | None,
    task_directory: str | None,
    is_bank: bool,
    is_round: bool,
) -> None:
    """Give the buffers in `base_names` the values that they had at the first load of their base.

    If its parameters have changed too, only `is_new_base` can tell rounding from another base.
    Each task's directory has its own record, which only a load that `is_bank` writes. The values
    must have the model's `fingerprints`, unless the bank keeps its own.
    """
    names = {id(source.tensors[name]): name for name in source.buffer_names if name in base_names}
    buffers = {
        names[id(buffer)]: (vars(layer).setdefault(_RECORD_ATTRIBUTE, {}), key, buffer)
        for layer in module.modules()
        for key, buffer in layer.named_buffers(recurse=False)
        if id(buffer) in names and buffer.is_floating_point()
        if not (is_meta_tensor(buffer) or is_sharded(buffer))
    }
    if not buffers:
        return
    sample, tensors = _sample_parameters(source, base_names), [it[2] for it in buffers.values()]
    own_samples = {records[key][0] for records, key, _ in buffers.values() if key in records}
    shapes = _digest_text(repr([list(it.shape) for it in tensors]))
    directory = Path(task_directory, "base-statistics", shapes) if task_directory else None
    # A record that no bank has saved can have been taken from a checkpoint.
    saved_paths = set().union(*(it[0].get(_PATHS_KEY, ()) for it in buffers.values()))
    saved = _read_record([directory], sample, tensors) if directory and not saved_paths else None
    if directory and not (saved_paths or saved or is_new_base):
        saved = _read_other_task_record(directory, sample, tensors)
        is_changed = saved is not None and not all(map(_is_rounded_copy, tensors, saved[1]))
        if is_changed and is_new_base is None:
            if not keep_statistics:
                raise InvalidTensorError(
                    f"the running statistics of the base, such as {format_names(list(buffers), 1)},"
                    " differ from those that it had in another task or before a restore. If"
                    " training has changed them, pass is_new_base=False to reset them. If this task"
                    " has a base with other statistics, pass is_new_base=True once to keep them"
                )
            return
    originals, changed_names, unclear_names = {}, [], []
    for index, (name, (records, key, buffer)) in enumerate(buffers.items()):
        record = (saved[0], saved[1][index]) if saved else records.get(key, (sample, None))
        previous_sample, values = record
        if values is None or is_new_base or values.shape != buffer.shape:
            previous_sample, values = sample, buffer.detach().to("cpu", copy=True)
        is_changed = not _is_rounded_copy(buffer, values)
        if is_changed and previous_sample != sample and is_new_base is None:
            unclear_names.append(name)
        changed_names += [name] * is_changed
        originals[name] = previous_sample if name in unclear_names else sample, values
    if unclear_names and not keep_statistics:
        raise InvalidTensorError(
            f"the parameters of the base and its running statistics {format_names(unclear_names)}"
            " have both changed since the last load_into. If it is the same base, which merging or"
            " another dtype has rounded, pass is_new_base=False to reset the statistics. If you"
            " have loaded another base, pass is_new_base=True once to keep them"
        )
    original_tensors = source.tensors | {name: it[1] for name, it in originals.items()}
    if not keep_statistics:
        original_source = replace(source, tensors=original_tensors)
        if list_mismatched_names(
            fingerprints, original_source, buffers
        ) and not list_mismatched_names(fingerprints, source, buffers):
            # The record is that of a replaced model's base, and the module has the new one.
            # A model outside a round may be the earlier of the two, so it is not saved.
            is_new_base, changed_names, is_bank = True, [], is_round
            originals = {
                name: (sample, buffer.detach().to("cpu", copy=True))
                for name, (_, _, buffer) in buffers.items()
            }
        else:
            check_base(fingerprints, original_source, buffers)
    for name, (records, key, buffer) in buffers.items():
        records[key] = originals[name]
        # Writing equal values would copy the pages of a mapped checkpoint.
        if not (keep_statistics or buffer.equal(values := originals[name][1].to(buffer))):
            buffer.data.copy_(values)
    is_outdated = bool(is_new_base) or own_samples != {sample}
    saved_paths = set() if is_outdated else saved_paths
    if directory and is_bank and not unclear_names and str(directory) not in saved_paths:
        saved_paths.add(str(directory))
        outdated_samples = set() if is_new_base else own_samples - {sample}
        _write_record(directory, sample, [it[1] for it in originals.values()], outdated_samples)
    for records, _, _ in buffers.values() if saved_paths else ():
        records[_PATHS_KEY] = saved_paths
    if changed_names and not keep_statistics:
        _logger.warning(
            "training has changed the running statistics %s of the base, which the model lacks,"
            " so load_into has reset them; train with their layers in eval mode, or ask the"
            " operator to list those layers in modules_to_save",
            format_names(changed_names),
        )


def _read_other_task_record(
    directory: Path, sample: str, buffers: list[Any]
) -> tuple[str, list[Any]] | None:
    """Return the record that another task in the state directory has for the same parameters."""
    paths = directory.parents[2].glob(f"*/base-statistics/{directory.name}/{sample}.pt")
    return _read_record([it.parent for it in paths if it.parent != directory], sample, buffers)


def _read_record(
    directories: list[Path], sample: str, buffers: list[Any]
) -> tuple[str, list[Any]] | None:
    """Return the saved sample and statistics that equal the base's, or else the latest ones."""
    import torch

    ranked = []
    for path in (path for directory in directories for path in directory.glob("*.pt")):
        try:
            values = torch.load(path, weights_only=True)
            is_equal = all(map(_is_rounded_copy, buffers, values))
            ranked.append((path.stem == sample, is_equal, path.stat().st_mtime, path.stem, values))
        except Exception as error:  # A corrupt file can raise an error of any type.
            _logger.warning("cannot read the statistics of a PEFT base in %s: %r", path, error)
    return max(ranked, key=lambda it: it[:4])[-2:] if ranked else None


def _write_record(directory: Path, sample: str, values: list[Any], outdated: set[str]) -> None:
    import torch

    temporary_path = directory / f"{os.getpid()}-{threading.get_ident()}.tmp"
    try:
        directory.mkdir(parents=True, exist_ok=True)
        torch.save(values, temporary_path)
        temporary_path.replace(directory / f"{sample}.pt")
        for name in outdated:
            (directory / f"{name}.pt").unlink(missing_ok=True)
    except (OSError, RuntimeError) as error:
        _logger.warning("cannot save the statistics of the PEFT base in %s: %s", directory, error)


def _digest_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def _sample_parameters(source: Source, base_names: Collection[str]) -> str:
    """Return a digest of evenly spaced values of each frozen parameter."""
    samples = []
    for name, tensor in source.tensors.items():
        if name in base_names and name in source.frozen_names and not is_meta_tensor(tensor):
            flat = (tensor.to_local() if is_sharded(tensor) else tensor).flatten()
            samples.append(flat[:: len(flat) // _SAMPLE_SIZE + 1].tolist())
    return _digest_text(repr(samples))


def _is_rounded_copy(buffer: Any, values: Any) -> bool:
    copies = values, values.bfloat16(), values.half()
    return any(buffer.allclose(it.to(buffer), 0, 0, equal_nan=True) for it in copies)
