"""The record of one `load_into`, which the state directory also keeps for other processes."""

import itertools
import json
import logging
import sys
import weakref
from dataclasses import dataclass, field, replace
from typing import Any

from proofgate import _native
from proofgate._checkpoints import Conversion
from proofgate.errors import ConfigurationError

load_indices = itertools.count()
_saved_records: set[int] = set()
"""A hash of each record that this process has saved, and of its directory."""
_PROCESS_FIELDS = ("index", "module_id", "module", "tree", "conversion", "later_loads")

_logger = logging.getLogger("proofgate")


@dataclass(frozen=True, eq=False)
class Load:
    """What one call of `load_into` has found in its module, and done to it."""

    index: int
    """The number of earlier loads in this process."""
    model_hash: str
    bank_key: str | None
    round_number: int | None
    """The round that trains the loaded `Model`, if there is one."""
    module_id: int
    module: weakref.ref[Any] | None
    """None for a dict, and for the load of another process."""
    tree: Any
    """The dict that was loaded, whose id no other may get while this load is known by it."""
    conversion: Conversion | None
    local_names: list[str]
    """The names of the module, after `conversion`."""
    matches: dict[str, str]
    """Only a module shows which of its adapters is active, and its `state_dict()` does not."""
    adapter_names: dict[str, str]
    """The PEFT adapter of each name of the module that has one."""
    adapters: frozenset[str]
    """The adapters that were loaded."""
    module_only_names: frozenset[str]
    private_names: frozenset[str]
    """Those of `module_only_names` that no shared tensor may be tied to."""
    skipped_names: frozenset[str]
    """The names in the model whose counterpart was left alone, so its difference is no update."""
    unloaded_names: frozenset[str]
    """The names in the model that match `skip`, and that a larger module may have after all."""
    absent_names: frozenset[str]
    """The names in the model that have no counterpart, or a quantized or offloaded one."""
    narrow_dtypes: dict[str, str]
    """The names in the model whose values were rounded to "BF16" or "F16"."""
    constant_names: frozenset[str]
    """The names in the model whose counterpart may be state, even if their role is frozen."""
    is_trainable: bool
    is_tree: bool
    later_loads: list["Load"] = field(default_factory=list)
    """The later loads into a submodule or a wrapper, if either of the two has skipped a name.
    Of those that repeat each other, only the last is listed."""

    def get_module(self) -> Any:
        """Return the loaded module if it still exists, and otherwise None."""
        return self.module() if self.module else None

    def has_skipped_names(self) -> bool:
        return bool(self.skipped_names or self.unloaded_names)

    def repeats_load(self, other: "Load") -> bool:
        """Return whether both have found and done the same, whichever objects they have filled."""
        return self._get_portable_fields() == other._get_portable_fields()

    def is_tree_unreferenced(self) -> bool:
        """Return whether only this load refers to its dict. A dict allows no weak reference."""
        probe = replace(self, tree={})
        return self.tree is not None and sys.getrefcount(self.tree) <= sys.getrefcount(probe.tree)

    def _get_portable_fields(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name not in _PROCESS_FIELDS}


def save_load(model: _native.Model, directory: str | None, load: Load | None) -> None:
    """Record in the state directory that `model` was read, and its `load` if there is one."""
    record = json.dumps(load._get_portable_fields(), default=sorted) if load else None
    if directory is None or (record and hash((directory, record)) in _saved_records):
        return
    try:
        model.save_load_record(directory, record)
        _saved_records.add(hash((directory, record)))
    except ConfigurationError as error:
        _logger.warning("cannot record the read of the model for other processes: %s", error)


def read_saved_loads(model: _native.Model, directory: str | None) -> list[Load] | None:
    """Return the loads of `model` by other processes; None if no process has read it."""
    if directory is None or (records := model.read_load_records(directory)) is None:
        return None
    return [_parse_load(it) for it in records if hash((directory, it)) not in _saved_records]


def _parse_load(record: str) -> Load:
    fields: dict[str, Any] = {
        name: frozenset(value) if isinstance(value, list) and name != "local_names" else value
        for name, value in json.loads(record).items()
    }
    absent: dict[str, Any] = dict.fromkeys(("module", "tree", "conversion"))
    return Load(index=next(load_indices), module_id=0, **absent, **fields)
