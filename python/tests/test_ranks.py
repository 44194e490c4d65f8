"""Ranks under FSDP2 or DDP whose hash seeds and clocks differ. These tests need no cluster."""

import itertools
import os
import subprocess
import sys
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import peft
import proofgate
import pytest
import torch
from proofgate import _ranks
from proofgate._tensors import decode_tensor
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

RANK_COUNT = 2
WRONG_ANSWER_STATUS = 3
ROWS = torch.ones(2, 4)
ROUND_NUMBERS = itertools.count(1)
BARRIER_NUMBERS = itertools.count()
PROBE = nn.Linear(4, 1)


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


def await_other_rank():
    """A barrier that is no collective call, so only those of the training step are counted."""
    store, number = torch.distributed.distributed_c10d._get_default_store(), next(BARRIER_NUMBERS)
    store.set(f"barrier/{number}/{torch.distributed.get_rank()}", "")
    store.wait([f"barrier/{number}/{rank}" for rank in range(RANK_COUNT)])


def create_round(path, training_seconds, get_time, round_number=None):
    """Return a round of 20 s."""
    model = proofgate.write_initial_model(path, create_layers(0))
    round_number = round_number or next(ROUND_NUMBERS)
    native = SimpleNamespace(
        get_number=lambda: round_number,
        get_model=lambda: model._native,
        get_bounds=lambda: (1, 1),
        get_metric_ranges=dict,
        get_training_seconds=lambda: max(0.0, training_seconds - get_time()),
        get_remaining_seconds=lambda: 20.0 - get_time(),
    )
    return proofgate.Round(native, SimpleNamespace(get_key=lambda: "bank"))


def list_answers(path, is_first_reader, iterations):
    """Return whether time is left after each (step count, collective count, time at its end)."""
    layers, answers, clock = create_layers(1), [], SimpleNamespace(time=0)
    training_round = create_round(path, 10, lambda: clock.time)
    training_round.model.load_into(layers)
    optimizer = torch.optim.SGD(layers.parameters(), 0.01)
    for step_count, collective_count, time in [(0, 0, 0), *iterations]:
        clock.time = time
        for _ in range(step_count):
            optimizer.step()
        for _ in range(collective_count):
            torch.distributed.barrier()
        for is_reader in (is_first_reader, not is_first_reader):
            if is_reader:
                answers.append(training_round.training_seconds > 0)
            await_other_rank()
    return answers[1:]


def check_paused_rank(rank, path):
    """Rank 1 reads after half of the margin, when rank 0 already waits in the next step."""
    iterations = [(1, 1, 1), (1, 1, (9, 16)[rank]), (1, 1, 17)]
    assert list_answers(path, rank == 0, iterations) == [True, True, False]


def check_periodic_averaging(rank, path):
    """Every second step is collective, and one clock runs out after another step."""
    iterations = [(1, index % 2, index) for index in range(4)] + [(1, 0, (9, 10)[rank])]
    for first_rank in range(RANK_COUNT):
        assert list_answers(path, rank == first_rank, iterations) == [True] * 4 + [first_rank == 0]


def check_uneven_epochs(rank, path):
    """The ranks take different numbers of steps per epoch, and then average their weights."""
    for first_rank, last_times in itertools.product(range(RANK_COUNT), [(10, 10), (9, 10)]):
        iterations = [((5, 2)[rank], 1, time) for time in (3, 6, last_times[rank])]
        expected = [True, True, last_times[first_rank] < 10]
        assert list_answers(path, rank == first_rank, iterations) == expected


def check_loop_without_steps(rank, path):
    """A decision expires after half of the margin."""
    assert list_answers(path, rank == 0, [(1, 1, 1), (0, 0, 16)]) == [True, False]


def count_training_steps(
    path,
    wrap_network,
    step_limit,
    is_first_reader=True,
    round_number=None,
    accumulation_count=1,
    after_batch=lambda: None,
    has_extra_read=True,
):
    """Run the guide's loop on a rank whose clock runs out after `step_limit` batches.

    The optimizer takes one step per `accumulation_count` batches.
    """
    step_count, layers = 0, create_layers(1)
    training_round = create_round(path, step_limit, lambda: step_count, round_number)
    network = wrap_network(layers) if wrap_network else layers
    optimizer = torch.optim.SGD(network.parameters(), 0.01)
    training_round.model.load_into(layers)

    def read_seconds_in_order():
        if wrap_network is None and step_count > 0:
            if step_count == 1 and not is_first_reader:
                await_other_rank()
            return training_round.training_seconds
        if not is_first_reader:
            await_other_rank()
        seconds = training_round.training_seconds
        if is_first_reader:
            await_other_rank()
        return seconds

    while read_seconds_in_order() > 0:
        network(ROWS).sum().backward()
        step_count += 1
        if step_count % accumulation_count == 0:
            optimizer.step()
        # One rank alone may read the time, load a reference and train another module.
        if is_first_reader and has_extra_read:
            assert training_round.training_seconds >= 0
            training_round.model.load_into(create_layers(2))
            torch.optim.SGD(PROBE.parameters(), 0.01).step()
        after_batch()
    return step_count


def check_end_of_training(rank, path, **options):
    for wrap_network in (fully_shard, DistributedDataParallel):
        for limits, first_rank in itertools.product([(3, 5), (0, 1)], range(RANK_COUNT)):
            step_count = count_training_steps(
                path, wrap_network, limits[rank], rank == first_rank, **options
            )
            assert step_count == limits[first_rank]


def check_gradient_accumulation(rank, path):
    """The clocks run out between two optimizer steps, or at one."""
    for wrap_network, limits, first_rank, after_batch in itertools.product(
        (fully_shard, DistributedDataParallel),
        [(5, 7), (4, 9)],
        range(RANK_COUNT),
        (lambda: None, torch.distributed.barrier),
    ):
        options = {"accumulation_count": 4, "after_batch": after_batch}
        count = count_training_steps(
            path, wrap_network, limits[rank], rank == first_rank, **options
        )
        assert count == limits[first_rank]


def check_unequal_sequence_numbers(rank, path):
    """Gloo counts `send` and `recv` too, so with three ranks the sequence numbers can differ."""
    count_calls, offsets = _ranks._count_collective_calls, itertools.count(step=rank)
    with mock.patch.object(
        _ranks, "_count_collective_calls", lambda **options: count_calls(**options) + next(offsets)
    ):
        check_end_of_training(rank, path, has_extra_read=False)


def check_restarted_ranks(rank, path):
    """Each agent of torchrun counts its own restarts, and the store has the earlier decision."""
    os.environ["TORCHELASTIC_RESTART_COUNT"] = str(rank)
    round_number = next(ROUND_NUMBERS)
    for limits in [(5, 7), (2, 4), (0, 1)]:
        step_count = count_training_steps(path, fully_shard, limits[rank], rank == 0, round_number)
        assert step_count == limits[0]


def check_independent_ranks(rank, path):
    """No step is collective. Rank 0 takes all its steps during the first one of rank 1."""
    step_limit = (6, 3)[rank]
    assert count_training_steps(path, None, step_limit, rank == 0) == step_limit
    if rank == 0:
        await_other_rank()


def check_rank_without_the_package(rank, path):
    """Only rank 0 joins the round, so a collective call of the package would have no partner."""
    if rank == 0:
        assert count_training_steps(path, DistributedDataParallel, 3) == 3
        return
    network = DistributedDataParallel(create_layers(1))
    for _ in range(3):
        await_other_rank()
        network(ROWS).sum().backward()
    await_other_rank()


def list_known_issues(rank):
    """Return the first reader, the iterations and the expected last answer of each."""
    late_time = (9, 16)[rank]
    return {
        "read_within_uneven_epoch": (1, [((5, 0)[rank], 0, 1), ((0, 2)[rank], 1, 10)], False),
        "second_read_after_pause": (0, [(1, 1, late_time), (0, 0, late_time)], True),
        "slow_rank_between_averages": (0, [((5, 1)[rank], 0, (9, 11)[rank])], rank == 0),
    }


def run_ranks(tmp_path, *arguments):
    ranks = [
        subprocess.Popen(
            [sys.executable, __file__, tmp_path, str(rank), *arguments],
            env=os.environ | {"PYTHONHASHSEED": str(rank + 1), "GLOO_SOCKET_IFNAME": "lo"},
        )
        for rank in range(RANK_COUNT)
    ]
    return [rank.wait() for rank in ranks]


def test_ranks_load_submit_and_stop_alike(tmp_path):
    assert run_ranks(tmp_path) == [0] * RANK_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the form of the loop is unknown")
@pytest.mark.parametrize("name", list_known_issues(0))
def test_known_issue_ranks_stop_alike_and_on_time(tmp_path, name):
    statuses = run_ranks(tmp_path, name)
    if not set(statuses) <= {0, WRONG_ANSWER_STATUS}:
        pytest.fail(f"the exit statuses are {statuses}")
    assert WRONG_ANSWER_STATUS not in statuses


if __name__ == "__main__":
    directory, rank = Path(sys.argv[1]), int(sys.argv[2])
    store = torch.distributed.FileStore(str(directory / "store"), RANK_COUNT)
    options = {"rank": rank, "world_size": RANK_COUNT, "timeout": timedelta(seconds=300)}
    torch.distributed.init_process_group("gloo", store=store, **options)
    if sys.argv[3:]:
        first_rank, iterations, expected = list_known_issues(rank)[sys.argv[3]]
        iterations = [(1, 1, 0), (1, 1, 0), *iterations]
        answers = list_answers(directory / str(rank), rank == first_rank, iterations)
        torch.distributed.destroy_process_group()
        sys.exit(0 if answers[-1] == expected else WRONG_ANSWER_STATUS)
    check_loading_and_submission(directory / str(rank))
    check_end_of_training(rank, directory / str(rank))
    check_gradient_accumulation(rank, directory / str(rank))
    check_unequal_sequence_numbers(rank, directory / str(rank))
    check_paused_rank(rank, directory / str(rank))
    check_periodic_averaging(rank, directory / str(rank))
    check_uneven_epochs(rank, directory / str(rank))
    check_loop_without_steps(rank, directory / str(rank))
    check_restarted_ranks(rank, directory / str(rank))
    check_independent_ranks(rank, directory / str(rank))
    check_rank_without_the_package(rank, directory / str(rank))
    torch.distributed.destroy_process_group()
