import os
import random
import threading
from contextlib import ExitStack, contextmanager

import proofgate
import pytest
import torch
from local_cluster import start_cluster

# Long enough for a few small proofs on a loaded machine.
ROUND_DURATION = "6s"

os.environ["KERAS_BACKEND"] = "torch"


@pytest.fixture(autouse=True)
def seed_generators():
    """Give a test the same initial weights in every run. Keras takes its seeds from `random`."""
    random.seed(0)
    torch.manual_seed(0)


@pytest.fixture(autouse=True)
def clear_load_records():
    """Tests have equal seeds and so equal models, whose loads the package would relate."""
    proofgate._loading._modules.clear()
    proofgate._loading._tree_loads.clear()
    proofgate._roles._samples.clear()


@pytest.fixture
def run_clock(tmp_path, monkeypatch):
    """Stop round time, except while a bank of this process awaits the end of a round.

    Return a context manager that runs it too.
    """
    monkeypatch.setenv("PROOFGATE_FAILPOINTS", str(tmp_path))
    failpoint, lock, waiter_count = tmp_path / "tick", threading.Lock(), 0

    def add_waiters(count):
        nonlocal waiter_count
        with lock:
            waiter_count += count
            if waiter_count > 0:
                failpoint.unlink(missing_ok=True)
            else:
                # A node must never read an empty file.
                failpoint.with_suffix(".new").write_text("fail")
                failpoint.with_suffix(".new").rename(failpoint)

    @contextmanager
    def run():
        add_waiters(1)
        try:
            yield
        finally:
            add_waiters(-1)

    iterate_rounds = proofgate.Bank.iterate_rounds

    def iterate_held_rounds(*arguments, **keywords):
        rounds = iterate_rounds(*arguments, **keywords)
        training_round = next(rounds, None)
        while training_round is not None:
            yield training_round
            with run():
                training_round = next(rounds, None)

    add_waiters(0)
    monkeypatch.setattr(proofgate.Round, "await_end", run()(proofgate.Round.await_end))
    monkeypatch.setattr(proofgate.Bank, "iterate_rounds", iterate_held_rounds)
    return run


@pytest.fixture
def create_cluster(tmp_path, run_clock):
    """Return a function that starts a paused cluster with the given initial weights."""
    with ExitStack() as stack:

        def create(weights, bank_count=1, exclude=(), roles=None, **settings):
            model_path = tmp_path / "initial.safetensors"
            proofgate.write_initial_model(model_path, weights, exclude, roles=roles)
            settings = {"duration": ROUND_DURATION, "min_participants": 1, **settings}
            # Without momentum, each round adds exactly the mean of its updates.
            training = {"optimizer": "fedavg", **settings.pop("training", {})}
            training = {f"training.{key}": value for key, value in training.items()}
            return stack.enter_context(
                start_cluster(tmp_path, model_path, bank_count, settings | training)
            )

        yield create


@pytest.fixture
def join_round():
    """Return a function that opens one round and returns it, as `bank` sees it."""

    def join(cluster, bank=None):
        bank = bank or cluster.open_bank(1)
        cluster.open_rounds(1)
        return bank.await_next_round()

    return join
