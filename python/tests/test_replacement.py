"""What a running bank keeps when the operator replaces the model."""

import numpy as np
import proofgate
import pytest
import torch
from flwr.client import NumPyClient
from proofgate.flower import run_client
from scripted_bank import ScriptedBank
from torch import nn


def create_network(mean):
    network = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))
    network[0].running_mean.fill_(mean)
    return network


def test_own_statistics_are_kept_until_the_model_is_replaced(create_cluster, tmp_path):
    cluster, network = create_cluster(create_network(1), duration="1s"), create_network(0)
    bank = cluster.open_bank(1)

    def run_round():
        """Return the running mean with which training starts."""
        cluster.open_rounds(1)
        training_round = bank.await_next_round()
        training_round.model.load_into(network, keep_statistics=True)
        mean = network[0].running_mean[0].item()
        network[1].bias.data += 0.01
        training_round.submit(network)
        network[0].running_mean.fill_(7)
        training_round.await_end()
        return mean

    assert [run_round(), run_round()] == [1, 7]
    proofgate.write_initial_model(tmp_path / "next.safetensors", create_network(3))
    cluster.operate("load-model", tmp_path / "next.safetensors")
    assert [run_round(), run_round()] == [3, 7]


def test_an_update_is_not_sent_again_after_a_rollback(create_cluster):
    cluster = create_cluster({"weights": np.zeros(4)}, duration="1s")
    bank, weights = cluster.open_bank(1), {"weights": np.full(4, 0.1)}
    cluster.open_rounds(1)
    training_round = bank.await_next_round()
    training_round.submit(weights)
    training_round.await_end()
    cluster.operate("rollback", "0")
    cluster.open_rounds(1)
    with pytest.raises(proofgate.ProofgateError, match="already sent in round 1"):
        bank.await_next_round().submit(weights)


@pytest.mark.parametrize("receiver", ["module", "flower"])
def test_excluded_statistics_are_loaded_again_when_they_change(tmp_path, receiver):
    models = [
        proofgate.write_initial_model(tmp_path / "model", create_network(mean), "0.*")
        for mean in (1, 1, 3, 3)
    ]
    means = []

    class Client(NumPyClient):
        def fit(self, parameters, config):
            means.append(parameters[2][0])
            return [*parameters[:2], np.full(2, 7, "f4"), *parameters[3:]], 1, {}

    class ReplacingBank(ScriptedBank):
        def iterate_rounds(self, round_count=None, task=None):
            for self.number, self.model in enumerate(models, 1):
                yield self

    if receiver == "flower":
        run_client(ReplacingBank(None, [None] * 3), Client())
    else:
        network = create_network(0)
        for model in models:
            model.load_into(network)
            means.append(network[0].running_mean[0].item())
            network[0].running_mean.copy_(torch.full((2,), 7))
    assert means == [1, 7, 3, 7]
