"""Decides which tensors leave the bank. Every interface passes `select_shared_tensors`.

A tensor is *private* if the model declares it local, or the bank has skipped it.
"""

from collections.abc import Collection, Mapping
from typing import Any

from proofgate._matching import Matcher
from proofgate._memory import check_no_overlap
from proofgate._sources import Source
from proofgate._storage import is_meta_tensor
from proofgate._tensors import encode_initial_tensors, is_float


def select_shared_tensors(
    matcher: Matcher,
    source: Source,
    matches: Mapping[str, str],
    skipped_names: Collection[str],
    own_names: Collection[str],
    are_ties_known: bool,
) -> dict[str, Any]:
    """Return the tensors of `matches` that are not private, by their names in the model.

    `skipped_names` are names in the model, and `own_names` the private ones that only `source` has.
    Raises `InvalidTensorError` if a shared tensor has the memory of a private one. Unless
    `are_ties_known` from a module, `source` can have copies, so their values are compared too.
    """
    shared = {
        local_name: name
        for local_name, name in matches.items()
        if name not in skipped_names and name not in matcher.private_names
    }
    private = {it: matches.get(it, it) for it in [*matches, *own_names] if it not in shared}
    check_no_overlap(source, private, shared)
    if private and not are_ties_known:
        sent = {it: name for it, name in shared.items() if matcher.get_role(name) != "frozen"}
        tensors = {
            name: value
            for local_name, name in (sent | private).items()
            if is_float(value := source.tensors[local_name])
            and not (is_meta_tensor(value) or local_name in source.quantized_names)
        }
        matcher.native.check_private_copies(encode_initial_tensors(tensors), {*private.values()})
    return {name: source.tensors[local_name] for local_name, name in shared.items()}
