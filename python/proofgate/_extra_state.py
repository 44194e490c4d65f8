"""The values that a PyTorch module returns from `get_extra_state()`."""

import copy
from collections.abc import Callable, MutableMapping
from io import BytesIO
from typing import Any

import numpy as np


def is_extra_state(name: str) -> bool:
    return name.endswith("_extra_state")


def list_extra_tensors(name: str, state: Any) -> dict[str, Any]:
    """Return the tensors in `state` by name. Each float counts as one, and so does any object."""
    tensors = {}

    def record_value(name: str, value: Any) -> Any:
        tensors[name] = np.array(value) if isinstance(value, float) else value
        return value

    replace_extra_values(name, state, record_value)
    return tensors


def replace_extra_values(name: str, state: Any, replace: Callable[[str, Any], Any]) -> Any:
    """Return a copy of `state` with the result of `replace` for each name and value."""
    if isinstance(state, MutableMapping):
        result = copy.copy(state)
        for key, value in state.items():
            result[key] = replace_extra_values(f"{name}.{key}", value, replace)
        return result
    if isinstance(state, list | tuple):
        values = [
            replace_extra_values(f"{name}.{index}", value, replace)
            for index, value in enumerate(state)
        ]
        return getattr(type(state), "_make", type(state))(values)
    # Versions, counters, flags and the serialized scaling factors of a device stay with each bank.
    if state is None or isinstance(state, int | str | bytes | BytesIO):
        return state
    return replace(name, state)
