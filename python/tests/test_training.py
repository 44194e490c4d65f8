"""The published model is the one that plain FedAvg would give."""

import keras
import numpy as np
import pytest
import torch
from torch import nn


def create_tied_network():
    network = nn.Sequential(nn.Embedding(50, 4), nn.Linear(4, 50, bias=False))
    network[1].weight = network[0].weight
    return network


@pytest.mark.parametrize("names", [["0.weight"], ["1.weight"], ["0.weight", "1.weight"]])
def test_tied_weights_count_once_and_stay_equal(create_cluster, join_round, names):
    initial, network = create_tied_network(), create_tied_network()
    training_round = join_round(create_cluster({name: initial[0].weight for name in names}))
    training_round.model.load_into(network)
    change = 0.01 * torch.randn(50, 4)
    network[0].weight.data += change
    receipt = training_round.submit(network.state_dict())
    assert receipt.clipping.original_l2_norm == pytest.approx(change.norm().item(), rel=1e-3)
    model = training_round.await_end().model
    np.testing.assert_array_equal(model[names[0]], model[names[-1]])
    np.testing.assert_allclose(model[names[0]], initial[0].weight.data + change, atol=1e-4)


def test_what_load_into_skips_need_not_match_in_submit(create_cluster, join_round):
    initial = {"0.weight": torch.zeros(1, 1), "0.bias": torch.zeros(1), "old": torch.ones(1)}
    network = nn.Sequential(nn.Linear(1, 1), nn.Linear(1, 1))
    training_round = join_round(create_cluster(initial))
    training_round.model.load_into(network, skip=["1.*", "old"])
    network[0].bias.data += 0.5
    training_round.submit(network.state_dict())
    model = training_round.await_end().model
    assert [array.item() for array in model.values()] == pytest.approx([0, 0.5, 1], abs=1e-4)


def test_keras_models_match_by_position(create_cluster, join_round):

    initial, network = (
        keras.Sequential([keras.Input((1,)), keras.layers.Dense(1), keras.layers.Dense(1)])
        for _ in range(2)
    )
    cluster = create_cluster(initial, bank_count=2)
    training_round = join_round(cluster)
    training_round.model.load_into(network)
    network.layers[1].bias.assign([0.5])
    training_round.submit(network)
    cluster.open_bank(2).await_next_round().submit(network.get_weights())
    end = training_round.await_end()
    assert end.participant_count == 2
    for array, expected in zip(end.model.values(), network.get_weights(), strict=True):
        np.testing.assert_allclose(array, expected, atol=1e-4)
