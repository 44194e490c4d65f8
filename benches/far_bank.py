"""Shows that no rule for running statistics can both admit an honest bank and stop a hostile one.

    python benches/far_bank.py

Twenty banks train a logistic regression after a batch normalization of two features. Bank 0 has a
higher fraud rate, and its second feature has another deviation. In world H those rows are real. In
world A a hostile bank invents them, and only the other 19 banks' rows count. Every message is the
same in both, so any rule publishes the same model in both.

The ROC-AUC of such a model depends only on the direction of its effective weights, whatever its
weights and statistics are. The script scans all directions, with the exact ROC-AUC of the data.
"""

import numpy as np
import torch
from torch import nn

BANK_COUNT, ROUND_COUNT, BATCH_COUNT, BATCH_SIZE = 20, 8, 30, 256
HONEST_TARGET, HOSTILE_TARGET = 0.01, 0.02

# For bank 0 and for the others: the fraud rate, the deviations, and the means of the fraud rows.
RATES = np.array([0.3, 0.02])
DEVIATIONS = np.array([[1.0, 20.0], [1.0, 1.0]])
FRAUD_MEANS = np.array([[3.0, 0.0], [1.0, 1.0]])


def train_round(network: nn.Sequential, rng: np.random.Generator) -> list[dict]:
    start, states = {name: it.clone() for name, it in network.state_dict().items()}, []
    for bank in range(BANK_COUNT):
        network.load_state_dict(start)
        group, optimizer = min(bank, 1), torch.optim.SGD(network.parameters(), 0.5)
        for _ in range(BATCH_COUNT):
            labels = rng.random((BATCH_SIZE, 1)) < RATES[group]
            rows = rng.normal(labels * FRAUD_MEANS[group], DEVIATIONS[group])
            optimizer.zero_grad()
            logits, labels = network(torch.tensor(rows)), torch.tensor(labels).double()
            nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
            optimizer.step()
        states.append({name: it.clone() for name, it in network.state_dict().items()})
    return states


def compute_auc(directions: np.ndarray, bank_counts: list[int]) -> np.ndarray:
    """Return the ROC-AUC of each row of `directions` on the rows of that many banks per group."""
    positives, negatives = bank_counts * RATES, bank_counts * (1 - RATES)
    variances, means = directions**2 @ DEVIATIONS.T**2, directions @ FRAUD_MEANS.T
    margins = means[:, :, None] / np.sqrt(variances[:, :, None] + variances[:, None, :])
    shares = np.outer(positives / positives.sum(), negatives / negatives.sum())
    return (torch.special.ndtr(torch.tensor(margins)).numpy() * shares).sum((1, 2))


def main() -> None:
    torch.manual_seed(0)
    torch.set_num_threads(1)
    network = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1)).double()
    rng = np.random.default_rng(0)
    for _ in range(ROUND_COUNT):
        states = train_round(network, rng)
        network.load_state_dict({it: sum(s[it] for s in states) / BANK_COUNT for it in states[0]})
    weights = (network[0].weight * network[1].weight[0]).detach().numpy()
    variances = np.array([state["0.running_var"].numpy() for state in states])

    angles = np.linspace(0, 2 * np.pi, 1_000_001)
    directions, losses = np.column_stack([np.cos(angles), np.sin(angles)]), []
    for world, first_bank, target in (("H", 0, HONEST_TARGET), ("A", 1, HOSTILE_TARGET)):
        bank_counts = [1 - first_bank, BANK_COUNT - 1]
        plain = compute_auc(weights[None] / np.sqrt(variances[first_bank:].mean(0)), bank_counts)[0]
        losses.append(plain - compute_auc(directions, bank_counts))
        print(
            f"world {world}: the plain mean has {plain:.3f}, and the target is a loss of {target}"
        )
    honest, hostile = losses
    print(f"within H's target, A loses at least {hostile[honest <= HONEST_TARGET].min():.3f}")
    print(f"within A's target, H loses at least {honest[hostile <= HOSTILE_TARGET].min():.3f}")


if __name__ == "__main__":
    main()
