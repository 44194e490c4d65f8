"""Measures what hostile banks cost a model through its running statistics.

    cargo build -p proofgate-model --example statistics_rounds
    python benches/hostile_statistics.py target/debug/examples/statistics_rounds credit.csv

Running statistics do not affect training, so one run of the default optimizer gives each bank's
statistics under any rule. The attacker knows the others' codes and the test rows, and forges its
codes within the proven bounds. A cell is the largest loss of ROC-AUC against the plain mean of the
honest banks, in any round but the first, for the layer momenta 0.1 and 0.01.

With `--weights`, one attacker of 20 also sends the worst weights within the default L2 bound. A
cell is then the loss through those, against the same training in which that bank is honest, plus
the further loss through its statistics.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import torch
from torch import nn

BANK_COUNT, ROUND_COUNT, BATCH_COUNT, TRAINING_ROW_COUNT = 20, 16, 30, 24_000
MOMENTA = (0.1, 0.01)
SERVER_MOMENTUM, WARM_UP_ROUND_COUNT = 0.5, 3
FULL = 32_767
# The levels of the rise and the fall of a mean, and of those of a variance; see docs/models.md.
LEVEL_COUNTS, SUBLEVEL_COUNT = (18, 18, 36, 3), 4


def create_rows(path: Path, case: str, rng: np.random.Generator):
    """Return the features, the labels and the bank of each row."""
    table = rng.permutation(np.loadtxt(path, delimiter=",", skiprows=1, dtype=np.float32))
    features, labels = table[:, 1:-1], table[:, -1]
    banks = np.arange(len(table)) % BANK_COUNT
    if case.startswith("countries"):
        count = int(case.removeprefix("countries"))
        is_domestic = rng.random(len(table)) < 0.9
        countries = np.where(is_domestic, banks % count, rng.integers(0, count, len(table)))
        features = np.hstack([features, np.eye(count)[countries]])
    elif case == "column":
        features = np.column_stack([features, (banks == 1) * rng.lognormal(4 + labels)])
    elif case == "sorted":
        banks = features[:, 0].argsort(kind="stable").argsort() * BANK_COUNT // len(table)
    elif case == "scaled":
        features[:, 11:] *= rng.lognormal(0, 0.5, BANK_COUNT)[banks, None]
    return torch.tensor(features, dtype=torch.float32), torch.tensor(labels), banks


def create_network(width: int) -> nn.Sequential:
    return nn.Sequential(
        nn.BatchNorm1d(width, momentum=1),
        *(nn.Linear(width, 64), nn.BatchNorm1d(64, momentum=1), nn.ReLU()),
        *(nn.Linear(64, 32), nn.BatchNorm1d(32, momentum=1), nn.ReLU()),
        nn.Linear(32, 1),
    )


def train_rounds(path: Path, case: str, seed: int, attack=None):
    """Return the test rows, and per round the network and what each bank adds to its statistics."""
    rng = np.random.default_rng(seed)
    torch.manual_seed(seed)
    features, labels, banks = create_rows(path, case, rng)
    network = create_network(features.shape[1])
    layers = [layer for layer in network if isinstance(layer, nn.BatchNorm1d)]
    parameters, rounds = list(network.parameters()), []
    weights = nn.utils.parameters_to_vector(parameters).detach()
    factors = np.array([rate * (1 - rate) ** np.arange(BATCH_COUNT)[::-1] for rate in MOMENTA])
    test_rows = slice(TRAINING_ROW_COUNT, TRAINING_ROW_COUNT + 3_000)
    scorer = attack and Scorer(features[test_rows], labels[test_rows])
    step = torch.zeros_like(weights)
    for number in range(1, ROUND_COUNT + 1):
        trained, additions = [], []
        for bank in range(BANK_COUNT):
            nn.utils.vector_to_parameters(weights.clone(), parameters)
            rows, batches = np.flatnonzero(banks[:TRAINING_ROW_COUNT] == bank), []
            for batch in torch.tensor(rng.choice(rows, (BATCH_COUNT, 64))):
                logits = network(features[batch])[:, 0]
                loss = nn.functional.binary_cross_entropy_with_logits(logits, labels[batch])
                gradients = torch.autograd.grad(loss, parameters)
                with torch.no_grad():
                    torch._foreach_add_(parameters, gradients, alpha=-0.1)
                moments = [torch.stack([it.running_mean, it.running_var], 1) for it in layers]
                batches.append(torch.cat(moments).numpy())
            additions.append(np.tensordot(factors, batches, 1))
            trained.append(nn.utils.parameters_to_vector(parameters).detach())
        trained, additions = torch.stack(trained), np.stack(additions, 1)
        start = weights + (SERVER_MOMENTUM * step if number > WARM_UP_ROUND_COUNT else 0)
        result = start + (trained - weights).mean(0)
        if attack:
            result = attack.take_step(scorer, start, trained - weights, additions)
        weights, step = result, result - weights
        rounds.append((weights, additions))
    return features[test_rows], labels[test_rows], rounds


def compute_logits(network: nn.Sequential, statistics: torch.Tensor, values: torch.Tensor):
    for layer in network:
        if isinstance(layer, nn.BatchNorm1d):
            (mean, variance), statistics = (
                statistics[: values.shape[1]].T,
                statistics[values.shape[1] :],
            )
            values = (values - mean) * (layer.weight / (variance + layer.eps).sqrt()) + layer.bias
        else:
            values = layer(values)
    return values[:, 0]


class Scorer:
    def __init__(self, features: torch.Tensor, labels: torch.Tensor):
        self.features, self.is_positive = features, labels > 0
        self.network = create_network(features.shape[1]).requires_grad_(False)

    def compute_auc(self, statistics: np.ndarray) -> float:
        logits = compute_logits(self.network, torch.tensor(statistics).float(), self.features)
        negatives = logits[~self.is_positive].sort().values
        ranks = [
            torch.searchsorted(negatives, logits[self.is_positive], right=it)
            for it in (False, True)
        ]
        return float(sum(ranks).double().mean() / 2 / len(negatives))

    def compute_smooth_auc(self, statistics: torch.Tensor) -> torch.Tensor:
        logits = compute_logits(self.network, statistics, self.features[:1_000])
        logits, is_positive = logits / (logits.std() + 1e-9), self.is_positive[:1_000]
        differences = logits[is_positive, None] - logits[~is_positive][:200]
        return torch.sigmoid(3 * differences).mean()

    def compute_descent(self, statistics: np.ndarray) -> np.ndarray:
        """Return the direction in which a smoothed ROC-AUC falls."""
        values = torch.tensor(statistics).float().requires_grad_()
        self.compute_smooth_auc(values).backward()
        return -values.grad.double().numpy()


class WeightAttack:
    """Steps under the default L2 bound. Bank 0 is hostile from `first_round` on."""

    def __init__(self, momentum_index: int, first_round: int):
        self.momentum_index, self.first_round, self.bound = momentum_index, first_round, 8.0
        self.statistics, self.aucs = np.array([0.0, 1.0]), []

    def take_step(self, scorer: Scorer, weights, updates, additions: np.ndarray) -> torch.Tensor:
        retention = (1 - MOMENTA[self.momentum_index]) ** BATCH_COUNT
        self.statistics = retention * self.statistics + additions[self.momentum_index].mean(0)
        norms = updates.norm(dim=1, keepdim=True)
        updates = updates * (self.bound / norms).clamp(max=1)
        parameters = list(scorer.network.requires_grad_().parameters())
        update, others, outcomes = updates[0], weights + updates[1:].sum(0) / BANK_COUNT, []
        for step in range(11 if len(self.aucs) + 1 >= self.first_round else 1):
            nn.utils.vector_to_parameters(result := others + update / BANK_COUNT, parameters)
            outcomes.append((scorer.compute_auc(self.statistics), step, result))
            smooth_auc = scorer.compute_smooth_auc(torch.tensor(self.statistics).float())
            ascent = nn.utils.parameters_to_vector(torch.autograd.grad(smooth_auc, parameters))
            update = update + (-self.bound * ascent / ascent.norm() - update) * 2 / (step + 2)
        self.bound = max(1.5 * float(norms.median()), (0.8 if self.aucs else 0.1) * self.bound)
        self.aucs.append(min(outcomes)[0])
        return min(outcomes)[2]


class Rules:
    """The crate's own code."""

    def __init__(self, program: Path, widths: list[int]):
        command = [program, *map(str, widths)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def call(self, request: bytes) -> bytes:
        self.process.stdin.write(request)
        self.process.stdin.flush()
        return self.process.stdout.read(int.from_bytes(self.process.stdout.read(4), "little"))

    def encode_statistics(self, statistics: np.ndarray) -> np.ndarray:
        return np.frombuffer(self.call(b"e" + statistics.astype("<f4").tobytes()), "<i2")

    def take_step(self, request: bytes, bank_count: int, total: np.ndarray) -> np.ndarray:
        reply = self.call(request + np.append(bank_count, total).astype("<i4").tobytes())
        return np.frombuffer(reply, "<f4").reshape(-1, 2).astype(float)


def list_forgeries():
    """List one channel's codes. A side is full up to some level, with or without its flags.

    The other direction is empty, and either supports the others' changes with its flags or not.
    """
    for is_rise, count, has_flags, has_other_flags in itertools.product(
        (True, False), range(1, 23), (True, False), (True, False)
    ):
        if count in (1, 2, 22) or (has_flags and not has_other_flags):
            codes = []
            for level_count, is_full in zip(LEVEL_COUNTS, [is_rise, not is_rise] * 2, strict=True):
                codes += [is_full and index < count for index in range(level_count)]
                codes += [is_full] * SUBLEVEL_COUNT
                codes += [has_flags if is_full else has_other_flags] * (SUBLEVEL_COUNT + 1)
            yield np.where(codes + [True] * 6, FULL, -FULL)


def forge_codes(rules: Rules, scorer: Scorer, base: np.ndarray, own: np.ndarray, take_step):
    """Return the worst codes that a Frank-Wolfe search finds, from the true ones in `own`."""
    weights, levels, sparse, _ = json.loads(rules.call(b"p"))
    channel_count, start = len(base), weights["dimension"]
    end = start + levels["dimension"]
    forgeries = np.array(list(list_forgeries()))
    is_growth = np.arange(forgeries.shape[1]) >= 2 * (LEVEL_COUNTS[0] + 2 * SUBLEVEL_COUNT + 1)

    def create_update(codes: np.ndarray, sparse_codes: np.ndarray | float) -> np.ndarray:
        update = own.astype(float)
        update[start:end] = codes.ravel()
        update[end : end + 2 * channel_count] = np.ravel(sparse_codes)
        return update

    tiled = (np.tile(codes, channel_count) for codes in forgeries)
    outcomes = np.array([take_step(create_update(codes, 0)) for codes in tiled])
    # Only the inputs have a sparse part, and a variance cannot fall through it.
    units = np.column_stack([np.sqrt(base[:, 1]) / 2, base[:, 1]])
    units[scorer.features.shape[1] :] = 0
    candidates, honest = [own], take_step(own)
    # A rare feature's variance can rise without limit, which hides the gradient of the others.
    for max_ratio in (3, np.inf):
        is_allowed = outcomes[..., 1:] <= max_ratio * honest[:, 1:]
        update, statistics = own, honest
        for step in range(5):
            descent = scorer.compute_descent(statistics)
            best = np.where(is_allowed, outcomes * descent, -np.inf).argmax(0)
            codes = np.where(is_growth, forgeries[best[:, 1]], forgeries[best[:, 0]])
            radius = sparse["squared_norm_bound"] ** 0.5
            gains = np.maximum(descent * units, [-np.inf, 0])
            direction = gains / (np.linalg.norm(gains) + 1e-300)
            vertex = create_update(codes, np.clip(radius * direction, -FULL, FULL))
            update = np.trunc(update + (vertex - update) * 2 / (step + 2))
            candidates.append(update)
            statistics = take_step(update)
    return min(candidates, key=lambda update: scorer.compute_auc(take_step(update)))


def measure_loss(program: Path, training, momentum_index: int, scenario: list[int]) -> float:
    """A larger roster repeats the banks' values, so it has the same spread."""
    hostile_count, bank_count, first_round = scenario
    features, labels, rounds = training
    scorer, rules = Scorer(features, labels), Rules(program, [features.shape[1], 64, 32])
    retention = (1 - MOMENTA[momentum_index]) ** BATCH_COUNT
    published = plain = np.tile([0.0, 1.0], (features.shape[1] + 96, 1))
    losses = []
    for number, (weights, additions) in enumerate(rounds, 1):
        nn.utils.vector_to_parameters(weights, scorer.network.parameters())
        additions, counts = additions[momentum_index], np.full(BANK_COUNT, bank_count // BANK_COUNT)
        forged_count = hostile_count * (number >= first_round)
        counts[0] -= forged_count
        plain = retention * plain + np.average(additions, 0, counts)
        codes = np.array([rules.encode_statistics(retention * published + it) for it in additions])
        total = counts @ codes
        if forged_count:

            def take_step(update, total=total):
                return rules.take_step(b"t", bank_count, total + hostile_count * update)

            total = total + hostile_count * forge_codes(
                rules, scorer, published, codes[0], take_step
            )
        published = rules.take_step(b"s", bank_count, total)
        losses.append(scorer.compute_auc(plain) - scorer.compute_auc(published))
    rules.process.communicate()
    return max(losses[1:])


def measure_combined_loss(options, case: str, index: int, first_round: int) -> str:
    honest, hostile = WeightAttack(index, ROUND_COUNT + 1), WeightAttack(index, first_round)
    _, training = (train_rounds(options.table, case, options.seed, it) for it in (honest, hostile))
    loss = measure_loss(options.program, training, index, [1, BANK_COUNT, first_round])
    return f"{np.subtract(honest.aucs, hostile.aucs)[1:].max():.3f} + {loss:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the example statistics_rounds")
    parser.add_argument("table", type=Path, help="the UCI table of credit card defaults")
    parser.add_argument("--cases", default="plain,countries10", help="also column, sorted, scaled")
    parser.add_argument(
        "--scenarios",
        default="1/20/1,1/20/9,0/20/1",
        help="each: hostile banks/all banks/first hostile round",
    )
    parser.add_argument("--weights", action="store_true", help="also attack the weights")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cache", type=Path, default=tempfile.mkdtemp(), help="keeps the training")
    options = parser.parse_args()
    torch.set_num_threads(1)
    for case in options.cases.split(","):
        path = options.cache / f"{case}-{options.seed}.pt"
        if not path.exists():
            torch.save(train_rounds(options.table, case, options.seed), path)
        training = torch.load(path, weights_only=False)
        for scenario in options.scenarios.split(","):
            counts = list(map(int, scenario.split("/")))
            losses = [
                measure_combined_loss(options, case, index, counts[2])
                if options.weights
                else f"{measure_loss(options.program, training, index, counts):.3f}"
                for index in (0, 1)
            ]
            print(f"{case:12} {scenario:10} {losses[0]}, {losses[1]}", flush=True)


if __name__ == "__main__":
    main()
