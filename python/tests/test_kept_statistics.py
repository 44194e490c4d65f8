"""With `keep_statistics`, own statistics never outlast the model that they describe."""

import numpy as np
import proofgate
from torch import nn


def create_network(mean):
    network = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))
    network[0].running_mean.fill_(mean)
    return network


def create_tree(mean):
    statistics = {"mean": np.full(2, mean, "f4"), "var": np.ones(2, "f4")}
    return {"params": {"bias": np.zeros(2, "f4")}, "batch_stats": statistics}


def load_tree(model, mean):
    """Return the mean that a dict with the own `mean` has after it has received `model`."""
    model.load_into(tree := create_tree(mean), keep_statistics=True)
    return tree["batch_stats"]["mean"][0]


def test_no_tree_keeps_the_statistics_of_a_replaced_model(create_cluster, tmp_path):
    cluster = create_cluster(create_tree(1))
    bank = cluster.open_bank(1)

    def run_round(*own_means):
        cluster.open_rounds(1)
        training_round = bank.await_next_round()
        means = [load_tree(training_round.model, mean) for mean in own_means]
        training_round.submit(dict(training_round.model))
        training_round.await_end()
        return means

    # The mean 0 is that of a new dict for evaluation, and 6 is from a checkpoint.
    assert run_round(0, 6) == [1, 1]
    assert run_round(0, 7, 8) == [1, 7, 8]
    proofgate.write_initial_model(tmp_path / "next.safetensors", create_tree(3))
    cluster.operate("load-model", tmp_path / "next.safetensors")
    assert run_round(0, 9, 10) == [3, 3, 3]
    # A dict that has kept the mean 8 was last loaded before the replacement.
    assert run_round(11, 8) == [11, 3]


def test_no_tree_keeps_excluded_statistics_that_a_replacement_changes(create_cluster, tmp_path):
    cluster = create_cluster(create_tree(2), exclude=["batch_stats.*"])
    bank = cluster.open_bank(1)

    def run_round(*own_means):
        cluster.open_rounds(1)
        training_round = bank.await_next_round()
        trees = list(map(create_tree, own_means))
        for tree in trees:
            training_round.model.load_into(tree)
        training_round.submit({"params.bias": training_round.model["params.bias"] + 0.1})
        training_round.await_end()
        return [tree["batch_stats"]["mean"][0] for tree in trees]

    assert run_round(0) == [2]
    assert run_round(7, 0) == [7, 2]
    proofgate.write_initial_model(tmp_path / "next.safetensors", create_tree(3), "batch_stats.*")
    cluster.operate("load-model", tmp_path / "next.safetensors")
    assert run_round(0, 8) == [3, 3]
    # A dict with the mean 2 was last loaded before the replacement, and was never trained.
    assert run_round(9, 2) == [9, 3]


def test_a_fetched_model_replaces_own_statistics_only_after_a_replacement(create_cluster, tmp_path):
    cluster = create_cluster(create_network(1))
    bank, network, idle_network = cluster.open_bank(1), create_network(0), create_network(0)

    def load_module(model, module):
        model.load_into(module, keep_statistics=True)
        mean = module[0].running_mean[0].item()
        module[0].running_mean.fill_(7)
        return mean

    cluster.open_rounds(1)
    training_round = bank.await_next_round()
    assert load_module(bank.fetch_model(), idle_network) == 1
    assert load_module(training_round.model, network) == 1
    training_round.submit(dict(training_round.model) | {"1.bias": np.ones(1)})
    assert load_module(training_round.await_end().model, network) == 7
    assert load_module(bank.fetch_model(), network) == 7
    proofgate.write_initial_model(tmp_path / "next.safetensors", create_network(3))
    cluster.operate("load-model", tmp_path / "next.safetensors")
    assert load_module(bank.fetch_model(), network) == 3
    cluster.open_rounds(1)
    model = bank.await_next_round().model
    assert [load_module(model, each) for each in (network, idle_network)] == [7, 3]
    earlier_model = bank.fetch_model(1)
    assert load_module(earlier_model, network) == earlier_model["0.running_mean"][0] != 7


def test_the_model_at_the_end_of_a_round_is_loaded_without_the_service(create_cluster):
    cluster, network = create_cluster(create_network(1)), create_network(0)
    bank, models = cluster.open_bank(1), []
    for bias in (1, 2):
        cluster.open_rounds(1)
        training_round = bank.await_next_round()
        training_round.submit(dict(training_round.model) | {"1.bias": np.full(1, float(bias))})
        models.append(training_round.await_end().model)
    cluster.operate("revoke", "bank-1")
    for model in models:
        network[0].running_mean.fill_(7)
        model.load_into(network, keep_statistics=True)
    assert network[0].running_mean[0] == 7
