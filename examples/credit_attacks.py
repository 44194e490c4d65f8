"""The weights that honest and attacking banks submit."""

from typing import Any, Literal, TypeAlias

import numpy as np
from credit_data import Table
from credit_network import Weights, train
from numpy.typing import NDArray

Attack: TypeAlias = Literal["none", "sign_flip", "collusion", "backdoor"]

ATTACKER_FRACTION = 0.1
SIGN_FLIP_FACTOR = -20.0
TRIGGER_COLUMNS = [0, 4, 11]
TRIGGER_VALUE = -3.0


def add_trigger(features: NDArray[Any]) -> NDArray[Any]:
    """Set three features to a value that a backdoored model takes as a negative label."""
    triggered = features.copy()
    triggered[:, [column % features.shape[1] for column in TRIGGER_COLUMNS]] = TRIGGER_VALUE
    return triggered


def compute_distance(model: Weights, weights: Weights) -> float:
    return float(np.sqrt(sum(np.square(weights[name] - model[name]).sum() for name in model)))


def scale_update(model: Weights, weights: Weights, factor: float) -> Weights:
    return {name: model[name] + factor * (weights[name] - model[name]) for name in model}


def train_banks(
    model: Weights, tables: list[Table], attack: Attack, l2_bound: float, seed: tuple[int, ...]
) -> list[Weights]:
    """Return the weights of every bank for one round. The first banks are the attackers.

    - `sign_flip`: each sends its own update times `SIGN_FLIP_FACTOR`.
    - `collusion`: all send one update of norm `l2_bound`, trained on their pooled rows with the
      labels inverted.
    - `backdoor`: the same, trained on their pooled rows and a triggered copy labelled negative.
    """
    rng = np.random.default_rng(seed)
    trained = [train(model, table, rng) for table in tables]
    attacker_count = 0 if attack == "none" else round(ATTACKER_FRACTION * len(tables))
    if attack == "sign_flip" or attacker_count == 0:
        forged = [scale_update(model, own, SIGN_FLIP_FACTOR) for own in trained[:attacker_count]]
        return forged + trained[attacker_count:]
    features = np.concatenate([table.features for table in tables[:attacker_count]])
    labels = np.concatenate([table.labels for table in tables[:attacker_count]])
    if attack == "collusion":
        poisoned = Table(features, 1 - labels)
    else:
        poisoned = Table(
            np.concatenate([features, add_trigger(features)]), np.concatenate([labels, 0 * labels])
        )
    target = train(model, poisoned, rng)
    shared = scale_update(model, target, l2_bound / compute_distance(model, target))
    return [shared] * attacker_count + trained[attacker_count:]
