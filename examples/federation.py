"""Trains a PyTorch module over banks, with plain FedAvgM or on a local cluster.

Both yield the state of a saved file after each round, so that they can be scored alike.
"""

import argparse
import contextlib
import copy
import io
import itertools
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import proofgate
from credit_data import Table, generate_table, load_table
from local_cluster import LocalCluster, start_cluster

if TYPE_CHECKING:
    from torch.nn import Module

State: TypeAlias = dict[str, Any]
Train: TypeAlias = Callable[[int, int], None]
"""Trains the module of a bank, given the index of the bank and a seed for its random choices.

The seed is the index of the round, except when an aborted round is repeated.
"""


def get_server_momentum(round_index: int) -> float:
    """Return the default of the service, which the plain references have too."""
    return 0.5 if round_index >= 3 else 0.0


def train_plain(networks: Sequence["Module"], train: Train, round_count: int) -> Iterator[State]:
    """Average `networks`, one module per bank, with equal weights. Parameters have momentum."""
    state = copy.deepcopy(networks[0].state_dict())
    velocity = {name: 0 * state[name] for name, _ in networks[0].named_parameters()}
    for round_index in range(round_count):
        for index, network in enumerate(networks):
            network.load_state_dict(state)
            train(index, round_index)
        states = [network.state_dict() for network in networks]
        mean = {name: sum(each[name] for each in states) / len(states) for name in state}
        for name in velocity:
            velocity[name] *= get_server_momentum(round_index)
            velocity[name] += mean[name] - state[name]
        state = mean | {name: state[name] + velocity[name] for name in velocity}
        yield state


def train_on_cluster(
    networks: Sequence["Module"],
    train: Train,
    round_count: int,
    round_seconds: int,
    roles: Mapping[str, str] | None = None,
) -> Iterator[State]:
    """Do the same with default settings. Banks train before a round opens, to keep it short."""
    settings = {"duration": f"{round_seconds}s", "min_participants": len(networks)}
    with tempfile.TemporaryDirectory() as name:
        path = Path(name, "model.safetensors")
        model = proofgate.write_initial_model(path, networks[0], roles=roles)
        with start_cluster(Path(name), path, len(networks), settings) as cluster:
            banks = [cluster.open_bank(index + 1) for index in range(len(networks))]
            for round_index in range(round_count):
                # Each attempt has a new seed. The sum of an aborted round may be known, and the
                # same updates without one bank's would reveal that update.
                for seed in itertools.count(round_index, round_count):
                    for index, network in enumerate(networks):
                        model.load_into(network)
                        train(index, seed)
                    if (end := _run_round(cluster, banks, networks)).abort_reason is None:
                        break
                    print(f"repeating a round: {end.abort_reason}", file=sys.stderr)
                model = end.model
                yield read_published_file(model)


def _run_round(
    cluster: LocalCluster, banks: Sequence[proofgate.Bank], networks: Sequence["Module"]
) -> proofgate.RoundEnd:
    def submit(bank: proofgate.Bank, network: "Module") -> proofgate.Round:
        training_round = bank.await_next_round()
        with contextlib.suppress(proofgate.RefusedError):
            training_round.submit(network)
        return training_round

    cluster.open_rounds(1)
    with ThreadPoolExecutor(len(banks)) as pool:
        return list(pool.map(submit, banks, networks))[0].await_end()


def read_published_file(model: proofgate.Model) -> State:
    """Save `model`, and read the file as a program without proofgate would."""
    import safetensors.torch

    model.save(file := io.BytesIO())
    return dict(safetensors.torch.load(file.getvalue()))


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is less than 1")
    return int(text)


def create_parser(description: str, bank_count: int, round_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    defaults = {"banks": bank_count, "rounds": round_count, "round-seconds": 4, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=parse_count, default=default, help=f"[{default}]")
    return parser


def parse_with_table(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, Table]:
    parser.add_argument("--csv", type=Path, help="features and a last 0/1 column [synthetic rows]")
    options = parser.parse_args()
    try:
        return options, load_table(options.csv) if options.csv else generate_table(6000)
    except (OSError, ValueError) as error:
        parser.error(f"{options.csv}: {error}")
