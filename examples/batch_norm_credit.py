"""Compares the published file of a BatchNorm model with embeddings against plain FedAvgM.

    python examples/batch_norm_credit.py --csv credit.csv

It needs the `proofgate` binary on PATH or in $PROOFGATE_BINARY, PyTorch, safetensors and
scikit-learn.
"""

import argparse
import copy

import numpy as np
import torch
from credit_data import Table, split_table
from federation import create_parser, parse_with_table, train_on_cluster, train_plain
from sklearn.metrics import roc_auc_score
from torch import nn

MAX_CATEGORY_COUNT = 16
EMBEDDING_WIDTH = 4
# A row of each embedding is a category that many customers have.
ROLES = {"*": "shared"}
STEP_COUNT = 20
BATCH_SIZE = 64
LEARNING_RATE = 0.1


class Network(nn.Module):
    """Embeds the columns that have few distinct values, and normalizes the others."""

    def __init__(self, features: torch.Tensor) -> None:
        super().__init__()
        values = [column.unique() for column in features.T]
        self.categories = {
            column: distinct
            for column, distinct in enumerate(values)
            if len(distinct) <= MAX_CATEGORY_COUNT
        }
        self.numeric_columns = sorted(set(range(len(values))) - set(self.categories))
        self.embeddings = nn.ModuleList(
            nn.Embedding(len(distinct), EMBEDDING_WIDTH) for distinct in self.categories.values()
        )
        self.input_norm = nn.BatchNorm1d(len(self.numeric_columns))
        width = len(self.numeric_columns) + EMBEDDING_WIDTH * len(self.categories)
        self.layers = nn.Sequential(
            *(nn.Linear(width, 64), nn.BatchNorm1d(64), nn.ReLU()),
            *(nn.Linear(64, 32), nn.BatchNorm1d(32), nn.ReLU()),
            nn.Linear(32, 1),
        )

    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        parts = [self.input_norm(rows[:, self.numeric_columns])]
        for embedding, (column, values) in zip(
            self.embeddings, self.categories.items(), strict=True
        ):
            parts.append(embedding(torch.bucketize(rows[:, column].contiguous(), values)))
        return self.layers(torch.cat(parts, 1))[:, 0]


def train_network(network: Network, table: Table, rng: np.random.Generator) -> None:
    optimizer = torch.optim.SGD(network.parameters(), LEARNING_RATE)
    for rows in rng.integers(len(table.labels), size=(STEP_COUNT, BATCH_SIZE)):
        optimizer.zero_grad()
        logits = network(torch.from_numpy(table.features[rows]))
        nn.BCEWithLogitsLoss()(logits, torch.from_numpy(table.labels[rows])).backward()
        optimizer.step()


def compute_roc_aucs(
    table: Table,
    is_standardized: bool,
    is_on_cluster: bool,
    options: argparse.Namespace,
) -> list[float]:
    """Return the held-out ROC-AUC of a new module that loads the file of each round."""
    tables, held_out = split_table(table, options.banks, options.seed, is_standardized)
    torch.manual_seed(options.seed)
    features = np.concatenate([each.features for each in (*tables, held_out)])
    initial = Network(torch.from_numpy(features))
    networks = [copy.deepcopy(initial) for _ in tables]

    def train(index: int, round_seed: int) -> None:
        rng = np.random.default_rng((options.seed, index, round_seed))
        train_network(networks[index], tables[index], rng)

    states = (
        train_on_cluster(networks, train, options.rounds, options.round_seconds, ROLES)
        if is_on_cluster
        else train_plain(networks, train, options.rounds)
    )
    roc_aucs = []
    for state in states:
        initial.load_state_dict(state)
        logits = initial.eval()(torch.from_numpy(held_out.features)).detach()
        roc_aucs.append(float(roc_auc_score(held_out.labels, logits)))
    return roc_aucs


def main() -> None:
    options, table = parse_with_table(create_parser(__doc__, bank_count=20, round_count=20))
    torch.set_num_threads(1)
    print("| Features | Method | ROC-AUC by round |\n|---|---|---|")
    for features, is_standardized in [("raw", False), ("standardized", True)]:
        for method, is_on_cluster in [("plain FedAvgM", False), ("proofgate", True)]:
            roc_aucs = compute_roc_aucs(table, is_standardized, is_on_cluster, options)
            print(f"| {features} | {method} | {', '.join(f'{each:.4f}' for each in roc_aucs)} |")


if __name__ == "__main__":
    main()
