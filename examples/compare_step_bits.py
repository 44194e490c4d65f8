"""Compares the held-out quality of the compact step with that of the exact step.

    python examples/compare_step_bits.py --csv credit.csv --seeds 5 --jobs 4

It trains the networks of batch_norm_credit.py, on raw features, and of flower_digits.py, and needs
what they need. A second run with the exact step shows the noise of the banks' random rounding.
"""

import argparse
import copy
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import batch_norm_credit
import flower_digits
import numpy as np
import torch
from credit_data import Table
from federation import parse_count, parse_with_table, train_on_cluster
from sklearn.metrics import roc_auc_score

STEPS: dict[str, int | str] = {"exact": "exact", "exact, again": "exact"}
STEPS |= {f"{bits} bits": bits for bits in (8, 6, 4, 2)}
ROUND_SECONDS = 4


def score_credit(table: Table, seed: int, step_bits: int | str) -> dict[str, float]:
    options = argparse.Namespace(banks=20, rounds=20, round_seconds=ROUND_SECONDS, seed=seed)
    roc_aucs = batch_norm_credit.compute_roc_aucs(table, False, True, options, step_bits)
    return {"credit, ROC-AUC": roc_aucs[-1]}


def score_digits(seed: int, step_bits: int | str) -> dict[str, float]:
    torch.manual_seed(seed)
    initial = flower_digits.create_network()
    networks = [copy.deepcopy(initial) for _ in range(10)]

    def train(index: int, round_seed: int) -> None:
        partition = flower_digits.load_partition(index, len(networks))
        flower_digits.train_network(networks[index], *partition, round_seed + 1)

    *_, state = train_on_cluster(networks, train, 5, ROUND_SECONDS, step_bits)
    images, labels = (each[: flower_digits.HELD_OUT_COUNT] for each in flower_digits.load_images())
    network = flower_digits.create_network(state)
    probabilities = network(images).detach().double().softmax(1)
    return {
        "digits, ROC-AUC": float(roc_auc_score(labels, probabilities, multi_class="ovr")),
        "digits, accuracy": flower_digits.compute_accuracy(network, images, labels),
    }


def score_models(table: Table, seed: int, step_bits: int | str) -> dict[str, float]:
    """Return the scores of the last published files."""
    torch.set_num_threads(1)
    return score_credit(table, seed, step_bits) | score_digits(seed, step_bits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=parse_count, default=5, help="[5]")
    parser.add_argument("--jobs", type=parse_count, default=1, help="clusters at once [1]")
    options, table = parse_with_table(parser)
    seeds = range(1, options.seeds + 1)
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        runs = {
            (seed, step): pool.submit(score_models, table, seed, STEPS[step])
            for seed, step in itertools.product(seeds, STEPS)
        }
    scores = {key: run.result() for key, run in runs.items()}
    print("| Score | Step | Mean | Mean gap to exact | Gap per seed |\n|---|---|---|---|---|")
    for name, step in itertools.product(scores[1, "exact"], STEPS):
        values = np.array([scores[seed, step][name] for seed in seeds])
        gaps = values - [scores[seed, "exact"][name] for seed in seeds]
        cells = f"{gaps.mean():+.5f} | {', '.join(f'{gap:+.4f}' for gap in gaps)}"
        print(f"| {name} | {step} | {values.mean():.5f} | {cells} |")


if __name__ == "__main__":
    main()
