"""Refuses a submission in which a frozen tensor turns out to be state, which each load resets.

Neither Keras nor a nested dict marks the tensors that change without gradient descent.
"""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from proofgate._matching import Matcher
from proofgate._names import format_names
from proofgate._precision import round_array
from proofgate._sources import Source
from proofgate._storage import is_meta_tensor
from proofgate._tensors import decode_tensor, encode_initial_tensors, is_float
from proofgate.errors import InvalidTensorError

_BATCH_NORM_VARIABLES = {"mean", "var", "scale", "bias"}


def list_batch_norm_statistics(matcher: Matcher, matches: Mapping[str, str]) -> set[str]:
    """Return the local names of `mean` and `var` in each layer with the form of NNX's `BatchNorm`.

    A pair with fitted values in the model and without a `bias` is an input scaler.
    """
    layers: dict[tuple[str, ...], dict[str, str]] = {}
    for local_name in matches:
        *scope, variable = local_name.replace("/", ".").removesuffix(".value").split(".")
        layers.setdefault(tuple(scope), {})[variable] = local_name
    names = set()
    for path, layer in layers.items():
        if "params" in path or not {"mean", "var"} <= layer.keys() <= _BATCH_NORM_VARIABLES:
            continue
        mean, variance = (matcher.copy_array(matches[layer[key]]) for key in ("mean", "var"))
        if "bias" in layer or ((mean == 0).all() and (variance == 1).all()):
            names |= {layer["mean"], layer["var"]}
    return names


def list_infinite_vectors(matcher: Matcher, source: Source, matches: Mapping[str, str]) -> set[str]:
    """Return the frozen vectors and scalars that have an infinite value in the model.

    They were taken for masks, but a running minimum or maximum starts that way too.
    """
    return {
        name
        for local_name, name in matches.items()
        if matcher.get_role(name) == "frozen"
        and sum(length > 1 for length in matcher.native.get_shape(name)) <= 1
        and is_float(tensor := source.tensors[local_name])
        and not (is_meta_tensor(tensor) or local_name in source.quantized_names)
        and np.isinf(matcher.copy_array(name)).any()
    }


def check_constants(
    matcher: Matcher, source: Source, matches: Mapping[str, str], constant_names: Collection[str]
) -> None:
    """Fail if `source` has changed a frozen float tensor among the model's `constant_names`."""
    if changed_names := sorted(
        name
        for local_name, name in matches.items()
        if name in constant_names and has_changed(matcher, name, source.tensors[local_name])
    ):
        raise InvalidTensorError(
            f"training has changed {format_names(changed_names)}, which the model has as frozen, so"
            " every round would reset them. To keep your own values, pass these names to load_into"
            ' as skip. Or the operator declares them "local", or "statistic" to have them averaged,'
            " which needs finite initial values. If they are constants, keep them out of the"
            " optimizer"
        )


def has_changed(matcher: Matcher, name: str, tensor: Any) -> bool:
    """Return whether `name` is frozen and `tensor` differs, other than by a narrower dtype."""
    is_frozen = matcher.get_role(name) == "frozen" and is_float(tensor)
    return is_frozen and differs_from_model(matcher, name, tensor)


def differs_from_model(matcher: Matcher, name: str, tensor: Any) -> bool:
    values = decode_tensor(*encode_initial_tensors({name: tensor})[0])
    if np.array_equal(values, published := matcher.copy_array(name), equal_nan=True):
        return False
    if np.iscomplexobj(published):
        return True
    with np.errstate(over="ignore"):
        rounded = [published.astype("f4"), *(round_array(published, it) for it in ("BF16", "F16"))]
    return not any(np.array_equal(values, it, equal_nan=True) for it in rounded)
