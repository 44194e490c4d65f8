"""Models of each framework go in and load back. These tests need no cluster."""

import copy
from collections import OrderedDict
from types import SimpleNamespace

import keras
import numpy as np
import proofgate
import pytest
import safetensors
import safetensors.torch
import torch
from torch import nn


@pytest.fixture
def write_model(tmp_path):
    return lambda *arguments: proofgate.write_initial_model(tmp_path / "model", *arguments)


def list_names(model, role):
    return [name for name in model if model.get_role(name) == role]


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("column_order", torch.randperm(8))
        self.register_buffer("offset", torch.randn(8))
        self.register_buffer("mask", torch.tensor([0, -torch.inf]))
        self.base = nn.Linear(8, 8).requires_grad_(False)
        self.norm = nn.BatchNorm1d(8)
        self.head = nn.Linear(8, 2)

    def forward(self, rows):
        return self.head(self.norm(self.base(rows[:, self.column_order] - self.offset))) + self.mask


def create_keras_network(**options):
    layers = [keras.layers.Dense(4), keras.layers.BatchNormalization(**options)]
    return keras.Sequential([keras.Input((8,)), *layers, keras.layers.Dense(1)])


def test_a_new_module_computes_the_outputs_of_the_initial_one(write_model, tmp_path):
    initial, rows = Network(), 5 * torch.randn(16, 8)
    initial(rows)
    model = write_model(initial)
    assert list(model) == list(initial.state_dict())
    assert list_names(model, "frozen") == ["column_order", "mask", "base.weight", "base.bias"]
    assert list_names(model, "statistic") == ["offset", "norm.running_mean", "norm.running_var"]
    loaded, from_file = Network(), Network()
    model.load_into(loaded)
    from_file.load_state_dict(safetensors.torch.load_file(tmp_path / "model"))
    for module in (loaded, from_file):
        assert module.eval()(rows).equal(initial.eval()(rows))
    assert safetensors.safe_open(tmp_path / "model", "pt").metadata()["format"] == "pt"


def test_a_running_minimum_that_starts_at_infinity_is_not_taken_for_a_mask(write_model):
    network = Network()
    network.register_buffer("minimum", torch.full((1, 8), torch.inf))
    (model := write_model(network)).load_into(network)
    model._encode_trained(network)
    network.minimum.zero_()
    for weights in network, copy.deepcopy(network.state_dict()):
        with pytest.raises(proofgate.InvalidTensorError, match='training has changed "minimum",'):
            model._encode_trained(weights)
    model.load_into(network, skip="minimum")
    model._encode_trained(network)


@pytest.mark.parametrize("keep_statistics", [False, True])
def test_a_module_keeps_its_counters_and_on_request_its_statistics(write_model, keep_statistics):
    initial, module = Network(), Network()
    initial(torch.randn(16, 8))
    model = write_model(initial)
    model.load_into(module, keep_statistics=keep_statistics)
    assert module.norm.running_var.equal(initial.norm.running_var)
    module(torch.randn(16, 8))
    module.base.bias += 1
    model.load_into(module, keep_statistics=keep_statistics)
    assert module.norm.num_batches_tracked == 2 and module.base.bias.equal(initial.base.bias)
    assert module.norm.running_var.equal(initial.norm.running_var) != keep_statistics


def test_the_loader_of_a_module_gets_its_version(write_model):
    class VersionedLinear(nn.Linear):
        _version = 2

        def _load_from_state_dict(self, state, prefix, metadata, *arguments):
            assert metadata["version"] == 2
            super()._load_from_state_dict(state, prefix, metadata, *arguments)

    initial, module = VersionedLinear(2, 2), VersionedLinear(2, 2)
    write_model(initial.state_dict()).load_into(module)
    assert module.weight.equal(initial.weight)


def test_only_buffers_and_skipped_tensors_can_be_missing(write_model):
    module = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
    module[0].register_buffer("frequencies", torch.zeros(2), persistent=False)
    state = {**module.state_dict(), "position_ids": torch.arange(4), "0.frequencies": torch.ones(2)}
    del state["1.num_batches_tracked"]
    write_model(state).load_into(module)

    state["extra.weight"] = state.pop("0.bias")
    with pytest.raises(
        proofgate.InvalidTensorError, match='module has "0.bias", and only the model has "extra.w'
    ):
        write_model(state).load_into(module)
    write_model(state).load_into(module, skip=["*.bias", "extra.*"])
    with pytest.raises(proofgate.InvalidTensorError, match=r"shape \[2, 2\], expected \[3, 2\]"):
        write_model(nn.Linear(2, 3)).load_into(nn.Linear(2, 2))


@pytest.mark.parametrize("wrapper", ["module", "_orig_mod", "_module", "transformer"])
def test_a_wrapper_on_either_side_is_ignored(write_model, wrapper):
    for is_initial_wrapped in (False, True):
        plain, inner = Network(), Network()
        modules = [plain, nn.ModuleDict({wrapper: inner})]
        write_model(modules.pop(is_initial_wrapped)).load_into(modules[0])
        assert plain.head.weight.equal(inner.head.weight)


def test_an_adapter_loads_into_a_model_that_has_its_own_base(write_model):
    def create_lora_layer():
        adapter = nn.ModuleDict({"default": nn.Linear(2, 1, bias=False)})
        layer = nn.ModuleDict({"base_layer": nn.Linear(2, 2).requires_grad_(False)})
        layer["lora_A"] = adapter
        return layer

    model, module = write_model({"lora_A.weight": torch.ones(1, 2)}), create_lora_layer()
    with pytest.raises(proofgate.InvalidTensorError, match='only the module has "base_layer.bias'):
        model.load_into(module)
    module.peft_config = {"default": "LoRA"}
    model.load_into(module)
    assert module.lora_A.default.weight.tolist() == [[1, 1]]


@pytest.mark.parametrize(
    ("saved_name", "name"),
    [
        ("query.lora_magnitude_vector", "query.lora_magnitude_vector.default.weight"),
        ("prompt_embeddings", "prompt_encoder.default.embedding.weight"),
    ],
)
def test_a_name_in_the_file_of_an_adapter_matches_the_module(write_model, saved_name, name):
    state = {name: np.zeros(2)}
    write_model({saved_name: np.ones(2)}).load_into(state)
    assert state[name].tolist() == [1, 1]


def test_equal_values_are_not_a_tie(write_model):
    layer = nn.Linear(2, 2, bias=False)
    assert not write_model(nn.Sequential(layer, copy.deepcopy(layer)))._native.get_ties()
    assert not write_model([np.ones(3)] * 2)._native.get_ties()
    arrays = [tensor.numpy() for tensor in nn.Sequential(layer, layer).state_dict().values()]
    assert write_model(arrays)._native.get_ties() == {"1": "0"}


def test_a_new_keras_model_computes_the_outputs_of_the_initial_one(write_model):
    def create_network():
        base = keras.layers.Dense(8, trainable=False)
        layers = [keras.layers.Normalization(), base, create_keras_network()]
        return keras.Sequential([keras.Input((8,)), *layers])

    initial, network = create_network(), create_network()
    rows = np.random.default_rng(0).normal(100, 10, (16, 8)).astype("f4")
    initial.layers[0].adapt(rows)
    initial(rows, training=True)
    model = write_model(initial)
    assert [name.rpartition("/")[2] for name in list_names(model, "statistic")] == [
        *("mean", "variance", "moving_mean", "moving_variance")
    ]
    assert len(list_names(model, "frozen")) == 2
    model.load_into(network)
    np.testing.assert_array_equal(*(each.predict_on_batch(rows) for each in (network, initial)))


def test_a_flax_tree_is_flattened_and_loaded_back(write_model):
    def create_tree(value):
        return {
            "params": {"Dense_0": {"kernel": np.full((2, 2), value)}},
            "batch_stats": {"BatchNorm_0": {"mean": np.full(2, value), "var": np.full(2, value)}},
        }

    model, tree = write_model(create_tree(1.0)), create_tree(0.0)
    assert list_names(model, "trained") == ["params.Dense_0.kernel"]
    assert model.order is None
    write_model(create_tree(1.0), "batch_stats.*").load_into(tree)
    np.testing.assert_equal(tree, create_tree(1.0))
    tree = create_tree(0.0)
    flat = {"params/Dense_0/kernel": np.ones((2, 2))}
    write_model(flat).load_into(tree, skip="batch_stats.*")
    assert tree["params"]["Dense_0"]["kernel"].sum() == 4


def test_a_random_key_in_a_flax_tree_stays_with_its_bank(write_model):
    key = SimpleNamespace(dtype="key<fry>", shape=())
    tree = {"kernel": np.ones(2), "rngs": {"key": key}}
    model = write_model(tree)
    model.load_into(tree)
    assert list(model) == ["kernel"] and tree["rngs"]["key"] is key


def test_a_list_is_accepted_if_it_shows_its_statistics(write_model):
    module = nn.Sequential(nn.Linear(8, 4), nn.BatchNorm1d(4), nn.BatchNorm1d(4, affine=False))
    module(torch.randn(16, 8))
    transformer = nn.TransformerEncoderLayer(4, 1, 8)
    rectified = nn.Sequential(nn.Linear(8, 4), nn.ReLU(), nn.BatchNorm1d(4))
    rectified(torch.randn(16, 8))
    for arrays, expected in [
        (list(module.state_dict().values()), ["4", "5", "7", "8"]),
        (list(rectified.state_dict().values()), ["4", "5"]),
        (create_keras_network().get_weights(), ["4", "5"]),
        (list(transformer.state_dict().values()), []),
        ([np.ones((1, 4)), np.ones(1)], []),
    ]:
        assert list_names(write_model(arrays), "statistic") == expected


@pytest.mark.parametrize("options", [{}, {"scale": False}, {"center": False}])
def test_an_ambiguous_list_is_refused(write_model, options):
    network = create_keras_network(**options)
    network(np.random.default_rng(0).random((16, 8), "f4"), training=True)
    with pytest.raises(proofgate.InvalidTensorError, match="pass the Keras model, the PyTorch mod"):
        write_model(network.get_weights())
    with pytest.raises(proofgate.InvalidTensorError, match="can be a running mean and variance"):
        write_model(dict(enumerate(network.get_weights())))
    assert len(list_names(write_model(network), "statistic")) == 2


def test_the_order_of_a_file_is_not_taken_for_that_of_the_framework(write_model, tmp_path):
    state = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)).state_dict()
    assert write_model(dict(state)).order == list(state)
    safetensors.torch.save_file(state, tmp_path / "saved")
    assert write_model(safetensors.torch.load_file(tmp_path / "saved")).order is None
    assert (
        write_model({name: state[name] for name in ("0.weight", "1.bias", "0.bias")}).order is None
    )
    assert write_model(OrderedDict(a=np.ones(1), b=np.ones(1))).order == ["a", "b"]
