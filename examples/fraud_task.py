"""Synthetic card transactions, and a NumPy network that scores them, with a merchant embedding."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
from credit_network import Weights
from numpy.typing import NDArray
from sklearn.metrics import roc_auc_score

FEATURE_COUNT = 12
EMBEDDING_WIDTH = 16
BATCH_SIZE = 256
HELD_OUT_COUNT = 100_000
LEARNING_RATES = {"adam": 0.001, "sgd": 0.1}

Array = NDArray[np.float32]


@dataclass(frozen=True)
class Architecture:
    merchant_count: int
    hidden_widths: tuple[int, ...]
    adapter_rank: int = 0
    """If positive, the network is frozen, and banks train a LoRA adapter for each layer."""


ARCHITECTURES = {
    "small": Architecture(3_000, (64, 32)),
    # Both have 2,000,000 parameters, to within 0.1%. A bank changes few rows of the first one.
    "sparse": Architecture(124_750, (64, 32)),
    "dense": Architecture(3_000, (1_382, 1_382)),
    "lora": Architecture(3_000, (256, 256), adapter_rank=8),
}


@dataclass(frozen=True)
class Transactions:
    merchants: NDArray[np.int64]
    features: Array
    labels: Array


def generate_banks(
    sizes: Sequence[int], merchant_count: int, seed: int
) -> tuple[list[Transactions], Transactions]:
    """Return the rows of each bank, and held-out rows of all banks in proportion to their sizes.

    Banks differ in their favorite merchants, their feature means and their fraud rate.
    """
    rng = np.random.default_rng(seed)
    risks, slopes = rng.normal(0, 1.3, merchant_count), rng.normal(0, 0.35, FEATURE_COUNT)
    popularity = np.arange(1, merchant_count + 1) ** -0.9
    popularity /= popularity.sum()
    banks, held_out = [], []
    for size in sizes:
        row_count = size + HELD_OUT_COUNT * size // sum(sizes)
        shares = 0.6 * popularity + 0.4 * rng.permutation(popularity)
        merchants = rng.choice(merchant_count, row_count, p=shares)
        features = rng.normal(rng.normal(0, 0.4, FEATURE_COUNT), 1, (row_count, FEATURE_COUNT))
        logits = rng.normal(-5.6, 0.4) + risks[merchants] + features @ slopes
        logits += 0.6 * features[:, 0] * features[:, 1] + 0.5 * np.abs(features[:, 2])
        labels = rng.logistic(size=row_count) < logits
        columns: list[NDArray[Any]] = [merchants, features.astype("f4"), labels.astype("f4")]
        banks.append(Transactions(*(column[:size] for column in columns)))
        held_out.append([column[size:] for column in columns])
    return banks, Transactions(*map(np.concatenate, zip(*held_out, strict=True)))


def create_weights(architecture: Architecture, seed: int) -> Weights:
    """Return the initial weights. Those of the layers are distributed like PyTorch's."""
    rng = np.random.default_rng((seed, 1))
    weights = {"merchants": rng.normal(0, 0.05, (architecture.merchant_count, EMBEDDING_WIDTH))}
    widths = EMBEDDING_WIDTH + FEATURE_COUNT, *architecture.hidden_widths, 1
    for layer, shape in enumerate(pairwise(widths)):
        weights[f"{layer}.weight"] = rng.uniform(-1, 1, shape) / shape[0] ** 0.5
        weights[f"{layer}.bias"] = rng.uniform(-1, 1, shape[1]) / shape[0] ** 0.5
    return {name: array.astype("f4") for name, array in weights.items()}


def add_adapters(base: Weights, rank: int, seed: int) -> Weights:
    """Return `base` with an adapter for each layer. Their products start at zero."""
    rng, adapters = np.random.default_rng((seed, 3)), {}
    for name in (name for name in base if name.endswith(".weight")):
        input_count, output_count = base[name].shape
        adapters[f"{name}.lora_a"] = rng.uniform(-1, 1, (input_count, rank)) / input_count**0.5
        adapters[f"{name}.lora_b"] = np.zeros((rank, output_count))
    return dict(base) | {name: array.astype("f4") for name, array in adapters.items()}


def list_frozen_names(weights: Weights) -> list[str]:
    """Return the names of the base of a network with adapters, and no name for any other."""
    names = [name for name in weights if ".lora_" not in name]
    return names if len(names) < len(weights) else []


def _list_adapted_names(weights: Weights) -> list[str]:
    return [name for name in weights if f"{name}.lora_a" in weights]


def _merge_adapters(weights: Weights) -> Weights:
    merged = dict(weights)
    for name in _list_adapted_names(weights):
        merged[name] = weights[name] + merged.pop(f"{name}.lora_a") @ merged.pop(f"{name}.lora_b")
    return merged


def _compute_activations(
    weights: Weights, merchants: NDArray[np.int64], features: Array
) -> list[Array]:
    """Return the input of each layer, and then the logits."""
    activations = [np.hstack([weights["merchants"][merchants], features])]
    for layer in range(len(weights) // 2):
        output = activations[-1] @ weights[f"{layer}.weight"] + weights[f"{layer}.bias"]
        activations.append(np.maximum(output, 0) if output.shape[1] > 1 else output)
    return activations


def _compute_gradients(
    weights: Weights, merchants: NDArray[np.int64], features: Array, labels: Array
) -> Weights:
    if names := _list_adapted_names(weights):
        full = _compute_gradients(_merge_adapters(weights), merchants, features, labels)
        first = {f"{name}.lora_a": full[name] @ weights[f"{name}.lora_b"].T for name in names}
        return first | {
            f"{name}.lora_b": weights[f"{name}.lora_a"].T @ full[name] for name in names
        }
    *inputs, logits = _compute_activations(weights, merchants, features)
    gradient = ((1 + np.tanh(logits / 2)) / 2 - labels[:, None]) / len(labels)
    gradients = {"merchants": np.zeros_like(weights["merchants"])}
    for layer in reversed(range(len(inputs))):
        gradients[f"{layer}.weight"] = inputs[layer].T @ gradient
        gradients[f"{layer}.bias"] = gradient.sum(0)
        gradient = gradient @ weights[f"{layer}.weight"].T
        if layer > 0:
            gradient *= inputs[layer] > 0
    np.add.at(gradients["merchants"], merchants, gradient[:, :EMBEDDING_WIDTH])
    return gradients


def train_epoch(
    model: Weights, rows: Transactions, optimizer: str, rng: np.random.Generator
) -> Weights:
    """Return the weights after one epoch with a new optimizer."""
    # Only the embeddings of the bank's own merchants change, so the others are left out.
    own_merchants, merchants = np.unique(rows.merchants, return_inverse=True)
    weights = {name: np.array(array) for name, array in model.items()}
    embeddings = weights["merchants"]
    weights["merchants"] = embeddings[own_merchants]
    moments = {name: np.zeros((2, *array.shape), "f4") for name, array in weights.items()}
    order = rng.permutation(len(rows.labels))
    for step, start in enumerate(range(0, len(order), BATCH_SIZE), 1):
        batch = order[start : start + BATCH_SIZE]
        inputs = merchants[batch], rows.features[batch], rows.labels[batch]
        for name, gradient in _compute_gradients(weights, *inputs).items():
            if optimizer == "adam":
                first, second = moments[name]
                first += 0.1 * (gradient - first)
                second += 0.001 * (gradient * gradient - second)
                deviation = np.sqrt(second / (1 - 0.999**step)) + 1e-8
                gradient = first / (1 - 0.9**step) / deviation
            weights[name] -= LEARNING_RATES[optimizer] * gradient
    embeddings[own_merchants] = weights["merchants"]
    return weights | {"merchants": embeddings}


def compute_roc_auc(model: Weights, rows: Transactions) -> float:
    """Return the ROC-AUC, which is 0.5 for a model that has overflowed."""
    model, batches = _merge_adapters(model), np.array_split(np.arange(len(rows.labels)), 20)
    logits = [_compute_activations(model, rows.merchants[i], rows.features[i])[-1] for i in batches]
    scores = np.nan_to_num(np.concatenate(logits)[:, 0], posinf=0, neginf=0)
    return float(roc_auc_score(rows.labels, scores))
