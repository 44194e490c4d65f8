"""Ranks under FSDP2 or DDP whose hash seeds and clocks differ. These tests need no cluster."""

import os
import subprocess
import sys
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import peft
import proofgate
import pytest
import torch
from proofgate._tensors import decode_tensor
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

RANK_COUNT = 2
ROWS = torch.ones(2, 4)


def create_layers(seed):
    torch.manual_seed(seed)
    return nn.Sequential(*(nn.Linear(4, 4, bias=False) for _ in range(6)))


def create_pairs():
    """Yield the operator's module and weights, and a bank's module whose names differ from them."""
    initial, network = create_layers(0), create_layers(1)
    for index, layer in enumerate(network):
        network[index] = torch.compile(layer, backend="eager")
    yield initial, initial, network

    config = peft.LoraConfig(r=4, target_modules=r"\d", init_lora_weights=False)
    bases = [create_layers(0), create_layers(0)]
    initial, network = (peft.get_peft_model(base, config) for base in bases)
    yield initial, peft.get_peft_model_state_dict(initial), network


def check_loading_and_submission(path):
    for initial, weights, network in create_pairs():
        model = proofgate.write_initial_model(path, weights)
        model.load_into(fully_shard(network))
        for parameter, expected in zip(network.parameters(), initial.parameters(), strict=True):
            assert parameter.full_tensor().equal(expected)
        state = network.state_dict()
        for weights in (network, {name: state[name] for name in set(state)}):
            tensors = model._encode_trained(weights)
            np.testing.assert_equal(
                {each[0]: decode_tensor(*each) for each in tensors}, dict(model)
            )


def create_round(path, get_training_seconds):
    model = proofgate.write_initial_model(path, create_layers(0))
    native = SimpleNamespace(
        get_number=lambda: 1,
        get_model=lambda: model._native,
        get_bounds=lambda: (1, 1),
        get_metric_ranges=dict,
        get_training_seconds=get_training_seconds,
    )
    return proofgate.Round(
        native, SimpleNamespace(get_key=lambda: "bank", get_directory=lambda: None)
    )


def count_batches(path, wrap_network, batch_limit, epoch_length=1, group=None):
    """Run the guide's loop on a rank whose clock runs out after `batch_limit` batches."""
    batch_count, layers = 0, create_layers(1)
    training_round = create_round(path, lambda: max(0.0, batch_limit - batch_count))
    network = wrap_network(layers)
    optimizer = torch.optim.SGD(network.parameters(), 0.01)
    training_round.model.load_into(layers)
    while not training_round.should_stop(group):
        for _ in range(epoch_length):
            network(ROWS).sum().backward()
            optimizer.step()
            batch_count += 1
            # One rank alone may read its time, at any point.
            if torch.distributed.get_rank() == 0:
                assert training_round.training_seconds == max(0, batch_limit - batch_count)
    return batch_count


def check_end_of_training(rank, path):
    for wrap_network in (fully_shard, DistributedDataParallel):
        for limits in [(3, 5), (5, 3), (0, 1)]:
            assert count_batches(path, wrap_network, limits[rank]) == min(limits)
    # Epochs of different lengths, after each of which the ranks would average their weights.
    assert count_batches(path, nn.Sequential, (100, 4)[rank], (5, 2)[rank]) == (10, 4)[rank]
    own_group = [torch.distributed.new_group([index]) for index in range(RANK_COUNT)][rank]
    assert count_batches(path, nn.Sequential, (6, 3)[rank], group=own_group) == (6, 3)[rank]


def test_ranks_load_submit_and_stop_alike(tmp_path):
    ranks = [
        subprocess.Popen(
            [sys.executable, __file__, tmp_path, str(rank)],
            env=os.environ | {"PYTHONHASHSEED": str(rank + 1), "GLOO_SOCKET_IFNAME": "lo"},
        )
        for rank in range(RANK_COUNT)
    ]
    assert [rank.wait() for rank in ranks] == [0] * RANK_COUNT


@pytest.mark.parametrize("seconds", [0.0, 0.001])
def test_a_single_process_stops_by_its_own_clock(tmp_path, seconds):
    assert create_round(tmp_path / "model", lambda: seconds).should_stop() == (seconds == 0)


if __name__ == "__main__":
    directory, rank = Path(sys.argv[1]), int(sys.argv[2])
    store = torch.distributed.FileStore(str(directory / "store"), RANK_COUNT)
    options = {"rank": rank, "world_size": RANK_COUNT, "timeout": timedelta(seconds=300)}
    torch.distributed.init_process_group("gloo", store=store, **options)
    check_loading_and_submission(directory / str(rank))
    check_end_of_training(rank, directory / str(rank))
    torch.distributed.destroy_process_group()
