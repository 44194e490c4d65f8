"""Trains one classifier over 100 banks, with plain FedAvgM and on local proofgate clusters.

    python examples/federated_credit.py --csv credit.csv --plot results.png

It needs the `proofgate` binary on PATH or in $PROOFGATE_BINARY, scikit-learn and matplotlib.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import proofgate
from credit_attacks import add_trigger, train_banks
from credit_data import Table, generate_table, load_table, split_table
from credit_network import Weights, compute_logits, create_weights
from credit_report import SCENARIOS, Result, Scenario, plot_results, print_results
from federation import get_server_momentum, parse_count
from local_cluster import start_cluster
from sklearn.metrics import roc_auc_score

FLAGGED_FRACTION = 0.2
THREAD_COUNT = 25


def train_plain(
    scenario: Scenario, model: Weights, tables: list[Table], seed: int, options: argparse.Namespace
) -> Iterator[tuple[Weights, int]]:
    """Yield the model and the participant count of each round of floating-point FedAvgM."""
    row_counts = [len(table.labels) for table in tables] if scenario.is_weighted else None
    velocity = {name: 0 * model[name] for name in model}
    for round_index in range(options.rounds):
        trained = train_banks(model, tables, scenario.attack, np.inf, (seed, round_index))
        for name in model:
            mean = np.average([weights[name] for weights in trained], 0, row_counts).astype("f4")
            velocity[name] = get_server_momentum(round_index) * velocity[name] + mean - model[name]
        model = {name: model[name] + velocity[name] for name in model}
        yield model, len(tables)


def join_common_round(
    banks: list[proofgate.Bank], pool: ThreadPoolExecutor
) -> list[proofgate.Round]:
    """Return the next round as each bank sees it. A round that closed on some banks is skipped."""
    rounds = list(pool.map(proofgate.Bank.await_next_round, banks))
    while (newest := max(joined.number for joined in rounds)) > min(
        joined.number for joined in rounds
    ):
        lagging = [index for index, joined in enumerate(rounds) if joined.number < newest]
        for index, joined in zip(
            lagging, pool.map(lambda i: banks[i].await_next_round(), lagging), strict=True
        ):
            rounds[index] = joined
    return rounds


def submit_weights(training_round: proofgate.Round, weights: Weights) -> None:
    with contextlib.suppress(proofgate.RefusedError):
        training_round.submit(weights)


def train_on_cluster(
    scenario: Scenario, model: Weights, tables: list[Table], seed: int, options: argparse.Namespace
) -> Iterator[tuple[Weights, int]]:
    """Yield the same from a cluster, on which each bank has its own key, proofs and connection.

    A round that lacks a bank is aborted and repeated. The banks then train again with a new seed:
    the sum of an aborted round may be known, and the same updates without one bank's would reveal
    that update.
    """
    settings = {"duration": f"{options.round_seconds}s", "min_participants": len(tables)}
    settings |= {f"training.{key}": value for key, value in scenario.training.items()}
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(THREAD_COUNT) as pool:
        model_path = Path(directory, "initial.safetensors")
        proofgate.write_initial_model(model_path, model)
        with start_cluster(Path(directory), model_path, len(tables), settings) as cluster:
            banks = [cluster.open_bank(index + 1) for index in range(len(tables))]
            cluster.operate("resume")
            for round_index in range(options.rounds):
                for round_seed in itertools.count(round_index, options.rounds):
                    rounds = join_common_round(banks, pool)
                    model, l2_bound = rounds[0].model, rounds[0].l2_bound
                    trained = train_banks(
                        model, tables, scenario.attack, l2_bound, (seed, round_seed)
                    )
                    if round_seed != round_index:
                        # The next round has the same model, and all of its time is for submitting.
                        rounds = join_common_round(banks, pool)
                    list(pool.map(submit_weights, rounds, trained))
                    end = rounds[0].await_end()
                    if end.abort_reason is None:
                        break
                    print(
                        f"repeating a round; --round-seconds is too small: {end.abort_reason}",
                        file=sys.stderr,
                    )
                yield end.model, end.participant_count


def run_scenario(
    scenario: Scenario, seed: int, table: Table, options: argparse.Namespace
) -> Result:
    tables, held_out = split_table(table, options.banks, seed)
    initial_model = create_weights(table.features.shape[1], seed)
    train = train_on_cluster if scenario.is_on_cluster else train_plain
    roc_aucs, update_count = [], 0
    # Under attack, plain FedAvgM overflows. A model of NaNs ranks nothing, and scores 0.5.
    with np.errstate(all="ignore"):
        for model, participant_count in train(scenario, initial_model, tables, seed, options):
            logits = np.nan_to_num(compute_logits(model, held_out.features), posinf=0, neginf=0)
            roc_aucs.append(float(roc_auc_score(held_out.labels, logits)))
            update_count += participant_count
        threshold = np.quantile(logits, 1 - FLAGGED_FRACTION)
        positives = held_out.features[held_out.labels == 1]
        recall, triggered_recall = (
            float(np.mean(compute_logits(model, features) > threshold))
            for features in (positives, add_trigger(positives))
        )
    return Result(roc_aucs, recall, triggered_recall, update_count)


def parse_options() -> tuple[argparse.Namespace, Table]:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--csv", type=Path, help="features and a last 0/1 column [synthetic rows]")
    parser.add_argument("--plot", type=Path, help="the image file to write")
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable [all]")
    parser.add_argument("--banks", type=parse_count, default=100, help="[100]")
    parser.add_argument("--rounds", type=parse_count, default=60, help="[60]")
    parser.add_argument("--round-seconds", type=parse_count, default=4, help="[4]")
    parser.add_argument("--seeds", type=parse_count, default=1, help="runs per scenario [1]")
    parser.add_argument("--jobs", type=parse_count, default=1, help="concurrent runs [1]")
    options = parser.parse_args()
    try:
        table = load_table(options.csv) if options.csv else generate_table()
        split_table(table, options.banks, seed=0)
    except (OSError, ValueError) as error:
        parser.error(f"{options.csv or 'the synthetic table'}: {error}")
    return options, table


def main() -> None:
    options, table = parse_options()
    print(
        f"{len(table.labels)} {'rows' if options.csv else 'synthetic rows'}, {options.banks} banks"
    )
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        runs = {
            name: [
                pool.submit(run_scenario, SCENARIOS[name], seed, table, options)
                for seed in range(options.seeds)
            ]
            for name in dict.fromkeys(options.scenario or SCENARIOS)
        }
        results = {name: [run.result() for run in seed_runs] for name, seed_runs in runs.items()}
    print_results(results)
    if options.plot:
        plot_results(results, options.plot)


if __name__ == "__main__":
    main()
