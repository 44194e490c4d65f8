"""Attacks published models that have an embedding per customer, with and without Opacus.

    python examples/private_credit.py --csv credit.csv

Masking hides each bank's update, but the sum still shows which embeddings were trained, and in
which direction. With `--noise-multiplier` above 0, each bank trains with DP-SGD.

It needs the `proofgate` binary on PATH or in $PROOFGATE_BINARY, Opacus, safetensors and
scikit-learn.
"""

import argparse
import copy
import itertools
import warnings

import numpy as np
import torch
from credit_data import Table
from federation import State, create_parser, parse_with_table, train_on_cluster
from opacus import PrivacyEngine
from sklearn.metrics import roc_auc_score
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

EMBEDDING_WIDTH = 4
BATCH_SIZE = 256
LEARNING_RATE = 0.5
MAX_GRADIENT_NORM = 2.0
DELTA = 1e-5


class Network(nn.Module):
    def __init__(self, id_count: int, feature_count: int) -> None:
        super().__init__()
        self.embedding = nn.Embedding(id_count, EMBEDDING_WIDTH)
        nn.init.normal_(self.embedding.weight, std=0.01)
        # Opacus refuses BatchNorm, whose statistics would also be published without noise.
        self.layers = nn.Sequential(
            nn.Linear(EMBEDDING_WIDTH + feature_count, 32), nn.ReLU(), nn.Linear(32, 2)
        )

    def forward(self, ids: torch.Tensor, features: torch.Tensor) -> torch.Tensor:
        return self.layers(torch.cat([self.embedding(ids), features], 1))


class BankTrainer:
    """The training code of one bank. Its privacy budget accumulates over all rounds."""

    def __init__(self, network: Network, rows: TensorDataset, noise_multiplier: float) -> None:
        self.network, self.criterion = network, nn.CrossEntropyLoss()
        self.optimizer = torch.optim.SGD(network.parameters(), LEARNING_RATE)
        self.loader = DataLoader(rows, BATCH_SIZE, shuffle=True)
        self.engine = PrivacyEngine(accountant="rdp")
        if noise_multiplier > 0:
            # Ghost clipping avoids a copy of the whole embedding table for each row of a batch.
            self.network, self.optimizer, self.criterion, self.loader = self.engine.make_private(
                module=network,
                optimizer=self.optimizer,
                criterion=self.criterion,
                data_loader=self.loader,
                noise_multiplier=noise_multiplier,
                max_grad_norm=MAX_GRADIENT_NORM,
                grad_sample_mode="ghost",
            )

    def train_epoch(self) -> None:
        for ids, features, labels in self.loader:
            self.optimizer.zero_grad()
            self.criterion(self.network(ids, features), labels).backward()
            self.optimizer.step()


def attack_models(network: Network, before: State, after: State) -> tuple[torch.Tensor, ...]:
    """Score each id for "was trained" and for "has a positive label", from two published files."""
    change = after["embedding.weight"] - before["embedding.weight"]
    # The direction in which an embedding raises the score, averaged over random inputs.
    network.load_state_dict(before)
    inputs = torch.randn(1000, network.layers[0].in_features, requires_grad=True)
    network.layers(inputs).diff().sum().backward()
    return change.norm(dim=1), change @ inputs.grad[:, :EMBEDDING_WIDTH].mean(0)


def run_experiment(table: Table, noise_multiplier: float, options: argparse.Namespace) -> str:
    torch.manual_seed(options.seed)
    features = torch.from_numpy(table.features)
    features = (features - features.mean(0)) / features.std(0).clamp(min=1e-12)
    ids, labels = torch.randperm(len(features)), torch.from_numpy(table.labels).long()
    held_out, training = ids.tensor_split([len(ids) // 5])
    network = Network(len(ids), features.shape[1])
    trainers = [
        BankTrainer(
            copy.deepcopy(network),
            TensorDataset(rows, features[rows], labels[rows]),
            noise_multiplier,
        )
        for rows in training.tensor_split(options.banks)
    ]
    published = train_on_cluster(
        [trainer.network for trainer in trainers],
        lambda index, round_seed: trainers[index].train_epoch(),
        options.rounds,
        options.round_seconds,
        # This is the subject of the attack. A real model declares such a table "local".
        roles={"*embedding.weight": "shared"},
    )
    # Opacus wraps the module, which prefixes the names in the file.
    states = [copy.deepcopy(network.state_dict())]
    states += [{key.removeprefix("_module."): each[key] for key in each} for each in published]

    is_member = np.isin(np.arange(len(ids)), training)
    attack_aucs = []
    for before, after in [*itertools.pairwise(states), (states[1], states[-1])]:
        member_scores, label_scores = attack_models(network, before, after)
        label_auc = roc_auc_score(labels[training], label_scores[training])
        attack_aucs.append((roc_auc_score(is_member, member_scores), label_auc))
    network.load_state_dict(states[-1])
    scores = network(held_out, features[held_out]).diff()[:, 0].detach()
    cells = [
        noise_multiplier,
        trainers[0].engine.get_epsilon(DELTA) if noise_multiplier > 0 else np.inf,
        roc_auc_score(labels[held_out], scores),
        *np.max(attack_aucs, axis=0),
    ]
    return "| {:g} | {:.2f} | {:.4f} | {:.3f} | {:.3f} |".format(*cells)


def main() -> None:
    parser = create_parser(__doc__, bank_count=10, round_count=15)
    parser.add_argument("--noise-multiplier", type=float, action="append", help="repeatable [0, 2]")
    options, table = parse_with_table(parser)
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", "Full backward hook")
    print("| Noise multiplier | Epsilon | Model ROC-AUC | Attack: id used | Attack: label |")
    print("|---|---|---|---|---|")
    for noise_multiplier in options.noise_multiplier or [0, 2]:
        print(run_experiment(table, noise_multiplier, options), flush=True)


if __name__ == "__main__":
    main()
