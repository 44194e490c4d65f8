"""Refuses tensors that match by position, if their names show that they were swapped."""

import re
from collections.abc import Callable, Collection, Mapping
from itertools import combinations

from proofgate._sources import Source
from proofgate.errors import InvalidTensorError

_NUMBER_PATTERN = re.compile(r"_(\d+)$")


def check_name_order(matches: Mapping[str, str], explicit_names: Collection[str] = ()) -> None:
    """Fail if both sides have the same names in another order.

    The numbers of name components count only for those in `explicit_names`.
    """
    local_keys, keys = (
        [_strip_numbers(name, explicit_names) for name in names]
        for names in (matches, matches.values())
    )
    if local_keys != keys and sorted(local_keys) == sorted(keys):
        index = next(index for index, key in enumerate(keys) if key != local_keys[index])
        local_name = list(matches)[index]
        raise InvalidTensorError(
            f'tensor "{local_name}" is at the position of "{matches[local_name]}" in the model;'
            " create the layers in the order of the initial model"
        )


def check_frozen_order(
    source: Source, matches: Mapping[str, str], get_role: Callable[[str], str]
) -> None:
    """Fail if a layer of Keras 2 has moved a frozen variable behind a like one, on one side only.

    Numbers alone do not show that: a new `dense` can follow a saved `dense_4`.
    """
    for group in source.reordered_names:
        similar_names: dict[object, list[str]] = {}
        for name in filter(matches.__contains__, group):
            key = _strip_numbers(name), _strip_numbers(matches[name]), source.tensors[name].shape
            similar_names.setdefault(key, []).append(name)
        for first, second in (
            it for each in similar_names.values() for it in combinations(each, 2)
        ):
            is_descending = _list_numbers(first) > _list_numbers(second)
            if is_descending == (_list_numbers(matches[first]) > _list_numbers(matches[second])):
                continue
            if is_descending:
                is_moved = first in source.parameter_names and second in source.frozen_names
            else:
                roles = get_role(matches[first]), get_role(matches[second])
                is_moved = roles == ("trained", "frozen")
            if is_moved:
                raise InvalidTensorError(
                    f'tensor "{first}" is at the position of "{matches[first]}" in the model, but'
                    f' by its number it is "{matches[second]}". Keras 2 lists frozen sublayers'
                    " last; freeze the same ones as in the initial model, and create them in its"
                    " order"
                )


def _strip_numbers(name: str, explicit_names: Collection[str] = ()) -> str:
    return "/".join(
        component if component in explicit_names else _NUMBER_PATTERN.sub("", component)
        for component in name.split("/")
    )


def _list_numbers(name: str) -> list[int]:
    matches = map(_NUMBER_PATTERN.search, name.split("/"))
    return [int(match[1]) if match else 0 for match in matches]
