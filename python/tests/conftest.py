import os
import random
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


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that starts a paused cluster with the given initial weights."""
    with ExitStack() as stack:

        def create(weights, bank_count=1, exclude=(), **settings):
            model_path = tmp_path / "initial.safetensors"
            proofgate.write_initial_model(model_path, weights, exclude)
            settings = {"duration": ROUND_DURATION, "min_participants": 1, **settings}
            # Without momentum, each round adds exactly the mean of its updates.
            training = {"optimizer": "fedavg", **settings.pop("training", {})}
            training = {f"training.{key}": value for key, value in training.items()}
            return stack.enter_context(
                start_cluster(tmp_path, model_path, bank_count, settings | training)
            )

        yield create


@pytest.fixture
def hold_round(tmp_path, monkeypatch):
    """Return a context manager that opens one round, and stops round time until it exits."""
    monkeypatch.setenv("PROOFGATE_FAILPOINTS", str(tmp_path))

    @contextmanager
    def hold(cluster):
        (tmp_path / "tick").write_text("fail")
        cluster.open_rounds(1)
        yield
        (tmp_path / "tick").unlink()

    return hold


@pytest.fixture
def join_round():
    """Return a function that opens one round and returns it, as `bank` sees it."""

    def join(cluster, bank=None):
        bank = bank or cluster.open_bank(1)
        cluster.open_rounds(1)
        return bank.await_next_round()

    return join
