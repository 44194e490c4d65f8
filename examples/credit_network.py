"""A multilayer perceptron in NumPy: the training code that a bank already has."""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any, TypeAlias

import numpy as np
from credit_data import Table
from numpy.typing import NDArray

Weights: TypeAlias = Mapping[str, NDArray[Any]]

HIDDEN_WIDTHS = (64, 32)
LAYER_COUNT = len(HIDDEN_WIDTHS) + 1
STEP_COUNT = 10
BATCH_SIZE = 32
LEARNING_RATE = 0.1


def create_weights(feature_count: int, seed: int) -> Weights:
    rng = np.random.default_rng(seed)
    weights = {}
    for layer, shape in enumerate(pairwise((feature_count, *HIDDEN_WIDTHS, 1))):
        weights[f"{layer}.weight"] = rng.normal(0, shape[0] ** -0.5, shape).astype(np.float32)
        weights[f"{layer}.bias"] = np.zeros(shape[1], np.float32)
    return weights


def _compute_activations(weights: Weights, features: NDArray[Any]) -> list[NDArray[Any]]:
    activations = [features]
    for layer in range(LAYER_COUNT):
        output = activations[-1] @ weights[f"{layer}.weight"] + weights[f"{layer}.bias"]
        activations.append(output if layer == LAYER_COUNT - 1 else np.maximum(output, 0))
    return activations


def compute_logits(weights: Weights, features: NDArray[Any]) -> NDArray[Any]:
    return _compute_activations(weights, features)[-1][:, 0]


def train(initial_weights: Weights, table: Table, rng: np.random.Generator) -> Weights:
    """Return the weights after `STEP_COUNT` steps of SGD on the cross-entropy."""
    weights = {name: array.copy() for name, array in initial_weights.items()}
    for rows in rng.integers(len(table.labels), size=(STEP_COUNT, BATCH_SIZE)):
        *inputs, logits = _compute_activations(weights, table.features[rows])
        probabilities = (1 + np.tanh(logits / 2)) / 2
        gradient = (probabilities - table.labels[rows, None]) / BATCH_SIZE
        for layer in reversed(range(LAYER_COUNT)):
            input_gradient = gradient @ weights[f"{layer}.weight"].T * (inputs[layer] > 0)
            weights[f"{layer}.weight"] -= LEARNING_RATE * inputs[layer].T @ gradient
            weights[f"{layer}.bias"] -= LEARNING_RATE * gradient.sum(0)
            gradient = input_gradient
    return weights
