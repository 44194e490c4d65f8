"""Trains a fraud model over banks of very different sizes, on local clusters or in floating point.

    python examples/unequal_banks.py --sizes ten --seeds 5 --jobs 5

Each bank trains one epoch per round. The cluster needs the `proofgate` binary on PATH or in
$PROOFGATE_BINARY. The script needs scikit-learn.
"""

import argparse
import functools
import logging
import math
import multiprocessing
import os
import tempfile
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import proofgate
from credit_network import Weights
from federated_credit import submit_weights
from federation import parse_count
from fraud_task import (
    ARCHITECTURES,
    LEARNING_RATES,
    add_adapters,
    compute_roc_auc,
    create_weights,
    generate_banks,
    list_frozen_names,
    train_epoch,
)
from local_cluster import start_cluster, write_settings

THREAD_COUNT = 10
ATTACK_FACTOR = -1_000

TrainBanks = Callable[[Weights, int], list[Weights]]
"""Returns the trained weights of every bank, given the model and the index of the round."""


def list_sizes(text: str, seed: int = 0) -> list[int]:
    """Return the row count of each bank, largest first."""
    if text == "ten":
        return [60_000, 25_000, 10_000, 4_000, 2_000, 1_200, 800, 500, 400, 300]
    if text == "equal":
        return [10_420] * 10
    if text == "lognormal":
        shares = np.random.default_rng((seed, 2)).lognormal(0, 1.5, 100)
        return sorted(
            (max(32, int(400_000 * each)) for each in shares / shares.sum()), reverse=True
        )
    bank_count, row_count = map(parse_count, text.split("x"))
    return [row_count] * bank_count


def average_floats(
    model: Weights, train_banks: TrainBanks, sizes: list[int], options: argparse.Namespace
) -> tuple[Weights, int]:
    """Return the model after unclipped FedAvg without momentum, and no missed update."""
    shares = sizes if options.method == "fedavg-by-size" else None
    for round_index in range(options.rounds):
        trained = train_banks(model, round_index)
        model = {
            name: np.average([weights[name] for weights in trained], 0, shares).astype("f4")
            for name in model
        }
    return model, 0


def train_on_cluster(
    model: Weights, train_banks: TrainBanks, sizes: list[int], options: argparse.Namespace
) -> tuple[Weights, int]:
    """Return the last published model, and the number of updates that are in no model.

    Banks train before a round opens, to keep it short. On a busy machine, rounds become longer.
    """
    settings: dict[str, object] = {"duration": f"{options.round_seconds}s"}
    if options.roster:
        settings["min_participants"] = (len(sizes) + 1) // 2
    settings |= dict(options.setting)
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(THREAD_COUNT) as pool:
        path = Path(name, "initial.safetensors")
        proofgate.write_initial_model(path, model, exclude=list_frozen_names(model))
        roster_size = max(options.roster or 0, len(sizes))
        with start_cluster(Path(name), path, roster_size, settings) as cluster:
            if options.sign_sizes:
                cluster.set_sizes(sizes + sizes[-1:] * (roster_size - len(sizes)))
            banks = [cluster.open_bank(index + 1) for index in range(len(sizes))]
            missed_count = 0
            for round_index in range(options.rounds):
                trained = train_banks(model, round_index)
                cluster.open_rounds(1)
                start_time = time.monotonic()
                # Every bank joins before any proves, so that none finds the round closed.
                rounds = list(pool.map(proofgate.Bank.await_next_round, banks))
                list(pool.map(submit_weights, rounds, trained))
                seconds = max(options.round_seconds, math.ceil(2 * (time.monotonic() - start_time)))
                changes = write_settings(Path(name, "changes.toml"), {"duration": f"{seconds}s"})
                cluster.operate("configure", changes)
                end = rounds[0].await_end()
                model = dict(end.model)
                missed_count += len(banks) - (0 if end.abort_reason else end.participant_count)
    return model, missed_count


def run_seed(seed: int, options: argparse.Namespace) -> tuple[float, int]:
    """Return the held-out ROC-AUC of the last model, and the number of missed updates."""
    # Large banks are clipped in every round, which the library logs as a warning.
    logging.getLogger("proofgate").setLevel(logging.ERROR)
    architecture, sizes = ARCHITECTURES[options.model], list_sizes(options.sizes, seed)
    tables, held_out = generate_banks(sizes, architecture.merchant_count, seed)

    def train_banks(model: Weights, round_index: int) -> list[Weights]:
        trained = [
            train_epoch(
                model, table, options.optimizer, np.random.default_rng((seed, round_index, index))
            )
            for index, table in enumerate(tables)
        ]
        if options.attacker:
            # Attackers know the honest mean, and oppose it with all that the bound allows.
            shares = sizes if options.sign_sizes else None
            steps = {
                name: np.average([weights[name] for weights in trained], 0, shares).astype("f4")
                - model[name]
                for name in model
            }
            for index in options.attacker:
                trained[index] = {name: model[name] + ATTACK_FACTOR * steps[name] for name in model}
        return trained

    model = create_weights(architecture, seed)
    if architecture.adapter_rank:
        # The base is what the fourth largest bank learns alone in one epoch.
        base = train_epoch(model, tables[:4][-1], "adam", np.random.default_rng((seed, 4)))
        model = add_adapters(base, architecture.adapter_rank, seed)
    train = train_on_cluster if options.method == "cluster" else average_floats
    with np.errstate(all="ignore"):
        model, missed_count = train(model, train_banks, sizes, options)
        return compute_roc_auc(model, held_out), missed_count


def parse_setting(text: str) -> tuple[str, object]:
    key, value = text.split("=", 1)
    return key.strip(), tomllib.loads(f"value = {value}")["value"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_option = parser.add_argument
    add_option("--sizes", default="ten", help="ten, equal, lognormal or BANKSxROWS [ten]")
    methods = "cluster", "fedavg", "fedavg-by-size"
    add_option("--method", choices=methods, default="cluster", help="[cluster]")
    add_option("--model", choices=ARCHITECTURES, default="small", help="[small]")
    add_option("--optimizer", choices=LEARNING_RATES, default="adam", help="at the banks [adam]")
    add_option("--sign-sizes", action="store_true", help="weight the banks by their row counts")
    add_list = functools.partial(add_option, action="append", default=[])
    add_list("--setting", type=parse_setting, help="KEY=TOML; repeatable")
    add_list("--attacker", type=int, help="the index of a bank, largest first; repeatable")
    add_option("--roster", type=parse_count, help="enroll this many banks; the others are absent")
    defaults = {"rounds": 30, "round-seconds": 3, "seeds": 1, "jobs": 1}
    for name, default in defaults.items():
        add_option(f"--{name}", type=parse_count, default=default, help=f"[{default}]")
    options = parser.parse_args()
    try:
        bank_count = len(list_sizes(options.sizes))
    except (ValueError, argparse.ArgumentTypeError):
        parser.error(f"--sizes is {options.sizes!r}, expected ten, equal, lognormal or BANKSxROWS")
    if not set(options.attacker) <= set(range(bank_count)):
        parser.error(f"--attacker is {options.attacker}, expected 0 to {bank_count - 1}")
    return options


def main() -> None:
    options = parse_options()
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        runs = [pool.submit(run_seed, seed, options) for seed in range(options.seeds)]
    roc_aucs, missed_counts = zip(*(run.result() for run in runs), strict=True)
    per_seed = ", ".join(f"{roc_auc:.4f}" for roc_auc in roc_aucs)
    print("| ROC-AUC | Per seed | Missed updates |\n|---|---|---|")
    print(f"| {np.mean(roc_aucs):.4f} | {per_seed} | {sum(missed_counts)} |")


if __name__ == "__main__":
    main()
