"""The published model is the one that plain FedAvg would give."""

import keras
import numpy as np
import proofgate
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


@pytest.mark.parametrize("framework", ["torch", "keras", "list"])
def test_statistics_are_averaged_and_no_optimizer_moves_them(create_cluster, framework):
    def create_network():
        if framework == "torch":
            return nn.BatchNorm1d(3, momentum=0.5)
        return keras.Sequential([keras.Input((3,)), keras.layers.BatchNormalization(momentum=0.5)])

    initial = create_network()
    cluster = create_cluster(
        initial.get_weights() if framework == "list" else initial,
        bank_count=2,
        duration="2s",
        training={"optimizer": "fedavgm"},
    )
    banks, networks = [cluster.open_bank(1), cluster.open_bank(2)], [initial, create_network()]
    torch.manual_seed(0)
    # A raw amount, a small feature and a constant.
    rows = torch.randn(2, 64, 3) * torch.tensor([1e5, 0.05, 0]) + torch.tensor([2e5, 0, 1])
    for _ in range(3):
        cluster.open_rounds(1)
        trained = []
        for bank, network, bank_rows in zip(banks, networks, rows, strict=True):
            training_round = bank.await_next_round()
            training_round.model.load_into(network)
            network(bank_rows) if framework == "torch" else network(bank_rows, training=True)
            assert training_round.submit(network).clipping.original_l2_norm == 0
            is_torch = framework == "torch"
            arrays = network.state_dict().values() if is_torch else network.get_weights()
            trained.append([np.asarray(array).copy() for array in arrays][2:4])
        published = list(training_round.await_end().model.values())[2:4]
    np.testing.assert_allclose(published, np.mean(trained, axis=0), rtol=0.01, atol=0.005)


def test_a_round_of_12_banks_counts_the_sparse_part_of_the_statistics(create_cluster):
    cluster = create_cluster(network := nn.BatchNorm1d(32), bank_count=12, duration="1s")
    cluster.open_rounds(1)
    for index in range(12):
        training_round = cluster.open_bank(index + 1).await_next_round()
        training_round.model.load_into(network)
        network.running_mean += 0.01
        # No other bank supports this change, so it counts only through the fourth segment.
        network.running_mean[index] += 0.3
        training_round.submit(network)
    published = training_round.await_end().model["running_mean"]
    np.testing.assert_allclose(published, 0.01 + 0.3 / 12 * (np.arange(32) < 12), atol=1e-3)


def test_omitted_statistics_are_logged(create_cluster, join_round, caplog):
    network = nn.BatchNorm1d(1)
    join_round(create_cluster(network)).submit(dict(network.named_parameters()))
    assert '"running_mean", "running_var" were not submitted' in caplog.text


def test_the_means_of_metrics_are_certified(create_cluster, caplog):
    weights = {"weights": np.zeros(2)}
    metrics = {"metrics.auc": [0.0, 1.0], "metrics.loss": [0.0, 10.0]}
    cluster = create_cluster(weights, bank_count=3, training=metrics)
    cluster.open_rounds(1)
    rounds = [cluster.open_bank(index + 1).await_next_round() for index in range(3)]
    assert rounds[0].metric_ranges == {"auc": (0, 1), "loss": (0, 10)}
    for invalid in ({"f1": 0.5}, {"auc": np.nan}):
        with pytest.raises(proofgate.InvalidTensorError, match=next(iter(invalid))):
            rounds[0].submit(weights, invalid)
    rounds[0].submit(weights, {"auc": np.float32(0.6), "loss": torch.tensor(2.0)})
    rounds[1].submit(weights, {"auc": 1.5})
    rounds[2].submit(weights)
    assert "outside its declared range" in caplog.text
    report = rounds[0].await_end().report
    assert report.metrics == pytest.approx({"auc": 0.8}, abs=1e-3)
    assert (report.reporter_counts, report.clipped_count) == ({"auc": 2, "loss": 1}, 0)


def test_a_compact_step_keeps_ties_and_statistics(create_cluster, join_round, caplog):
    network = nn.Sequential(nn.Embedding(5000, 4), nn.BatchNorm1d(4), nn.Linear(4, 5000))
    network[2].weight = network[0].weight
    training_round = join_round(
        create_cluster(network, roles={"0.weight": "shared"}, training={"step_bits": 4})
    )
    network[0].weight.data += torch.linspace(-0.007, 0.007, 4)
    network[1].running_var += 0.5
    training_round.submit(network)
    model = training_round.await_end().model
    error = np.abs(model["0.weight"] - network[0].weight.data.numpy()).max()
    assert error < 0.0002
    np.testing.assert_array_equal(model["0.weight"], model["2.weight"])
    np.testing.assert_allclose(model["1.running_var"], 1.5, atol=0.01)
    assert "downloaded instead" not in caplog.text
