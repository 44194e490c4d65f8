"""The roles that an operator declares, and the tensors that are refused without one."""

import subprocess
from functools import partial

import keras
import numpy as np
import peft
import proofgate
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.nn.utils import prune

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


@pytest.fixture
def write_model(tmp_path):
    return partial(proofgate.write_initial_model, tmp_path / "model")


def create_network(row_count=6, table_class=nn.Embedding):
    return nn.ModuleDict({"customers": table_class(row_count, 2), "head": nn.Linear(2, 1)})


def create_keras_network(row_count=6):
    layers = keras.layers.Embedding(row_count, 2), keras.layers.Dense(1)
    return keras.Sequential([keras.Input((1,), dtype="int32"), *layers])


def create_tree(row_count=6):
    layers = {"Embed_0": {"embedding": np.random.rand(row_count, 2)}}
    return {"params": layers | {"Dense_0": {"kernel": np.ones((2, 1)), "bias": np.ones(1)}}}


def create_wrapped_network():
    layer = keras.layers.TorchModuleWrapper(nn.Embedding(6, 2), output_shape=(None, 1, 2))
    return keras.Sequential([keras.Input((1,), dtype="int32"), layer])


class Lookup(nn.Module):
    def __init__(self):
        super().__init__()
        self.customers, self.head = nn.Embedding(6, 2), nn.Linear(2, 1)

    def forward(self, ids):
        return self.head(self.customers(ids))


def create_trainable_tokens():
    config = peft.LoraConfig(target_modules=["head"], trainable_token_indices={"customers": [1]})
    return peft.get_peft_model_state_dict(peft.get_peft_model(Lookup(), config))


@pytest.mark.parametrize(
    "create",
    [
        create_network,
        create_trainable_tokens,
        lambda: torch.export.export(Lookup(), (torch.tensor([1]),)).module(),
        partial(create_network, table_class=nn.EmbeddingBag),
        lambda: torch.jit.script(nn.Sequential(nn.Embedding(6, 2))),
        lambda: nn.ModuleDict({"card_emb": nn.Embedding(6, 2)}).state_dict(),
        create_keras_network,
        create_wrapped_network,
        create_tree,
    ],
)
def test_an_embedding_table_needs_a_role(write_model, tmp_path, create):
    with pytest.raises(proofgate.InvalidTensorError, match='"local" if it has a row per customer'):
        write_model(create())
    assert not (tmp_path / "model").exists()
    model = write_model(create(), roles={"*": "shared"})
    assert all(map(model.is_trained, model))


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(
    "wrap_table",
    [
        nn.utils.parametrizations.weight_norm,
        nn.utils.parametrizations.spectral_norm,
        nn.utils.weight_norm,
        nn.utils.spectral_norm,
        lambda table: prune.l1_unstructured(table, "weight", 0.1),
    ],
)
def test_a_reparametrized_table_needs_a_role(write_model, wrap_table):
    network = nn.ModuleDict({"customers": wrap_table(nn.Embedding(6, 2)), "head": nn.Linear(2, 1)})
    with pytest.raises(proofgate.InvalidTensorError, match='"local" if it has a row per customer'):
        write_model(network)
    model = write_model(network, roles={"customers.*": "local"})
    assert list(filter(model.is_trained, model)) == ["head.weight", "head.bias"]


def create_tied_network():
    network = nn.ModuleDict({"customers": nn.Embedding(6, 2), "head": nn.Linear(2, 6)})
    network["head"].weight = network["customers"].weight
    return network


def test_a_local_table_that_is_tied_to_a_shared_tensor_is_refused(write_model):
    clones = {name: it.clone() for name, it in create_tied_network().state_dict().items()}
    model, network = write_model(clones, roles={"customers.*": "local"}), create_tied_network()
    expected = network["customers"].weight.tolist()
    for use_network in (model.load_into, model._encode_trained):
        with pytest.raises(proofgate.InvalidTensorError, match='"head.weight", which is shared'):
            use_network(network)
    assert network["customers"].weight.tolist() == expected


def test_a_skipped_table_is_refused_unless_its_other_names_are_skipped(write_model):
    model = write_model(create_tied_network(), roles={"customers.*": "shared"})
    network = create_tied_network()
    expected = network["customers"].weight.tolist()
    with pytest.raises(proofgate.InvalidTensorError, match='"head.weight", which is shared'):
        model.load_into(network, skip=["customers.*"])
    model.load_into(network, skip=["customers.*", "head.weight"])
    assert network["customers"].weight.tolist() == expected


def test_a_frozen_table_and_a_dense_layer_need_no_role(write_model):
    network = create_network()
    network["embedding"] = nn.Linear(2, 2)
    for options in ({"exclude": "customers.*"}, {"roles": {"customers.*": "frozen"}}):
        assert write_model(network, **options).get_role("customers.weight") == "frozen"
    network["customers"].requires_grad_(False)
    assert write_model(network).is_trained("embedding.weight")


@pytest.mark.parametrize("row_count", [6, 9])
@pytest.mark.parametrize(
    ("create", "pattern", "get_table"),
    [
        (create_network, "customers.*", lambda it: it["customers"].weight),
        (create_keras_network, "*/embeddings", lambda it: it.get_weights()[0]),
        (create_tree, "*.embedding", lambda it: it["params"]["Embed_0"]["embedding"]),
    ],
)
def test_a_local_table_is_neither_loaded_nor_submitted(
    write_model, create, pattern, get_table, row_count
):
    network = create(row_count)
    expected = get_table(network).tolist()
    # The second model is one with which the operator replaces the first.
    for _ in range(2):
        model = write_model(create(), roles={pattern: "local"})
        model.load_into(network)
        assert get_table(network).tolist() == expected
        roles = [model.get_role(tensor[0]) for tensor in model._encode_trained(network)]
        assert roles == ["trained", "trained"]


@pytest.mark.parametrize(
    ("roles", "message"),
    [
        ({"customers.*": "private"}, 'role "private" is unknown, expected shared'),
        ({"cards.*": "local"}, '"cards.*" matches no tensor'),
        ({"customers.*": "local", "*.weight": "frozen"}, '"customers.weight" is marked more than'),
    ],
)
def test_an_invalid_declaration_is_named(write_model, roles, message):
    with pytest.raises(proofgate.InvalidTensorError, match=message):
        write_model(create_network(), roles=roles)


def test_a_table_that_the_command_line_declares_local_stays_at_the_bank(
    create_cluster, join_round, tmp_path
):
    def create_embedded_network():
        return nn.ModuleDict({"embedding": nn.Embedding(6, 2), "head": nn.Linear(2, 1)})

    initial, network = create_embedded_network(), create_embedded_network()
    safetensors.torch.save_file(initial.state_dict(), path := tmp_path / "plain.safetensors")
    cluster = create_cluster({"weights": np.zeros(1)})
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.operate("load-model", path)
    assert '"embedding.weight"' in failure.value.stderr and "--role" in failure.value.stderr
    cluster.operate("load-model", path, "--role", "embedding.*=local")
    training_round = join_round(cluster)
    training_round.model.load_into(network)
    network["head"].bias.data += 0.1
    assert training_round.submit(network).clipping.original_l2_norm == pytest.approx(0.1)
    published = training_round.await_end().model
    np.testing.assert_array_equal(published["embedding.weight"], initial["embedding"].weight.data)
    assert published.get_role("embedding.weight") == "local"


def test_a_module_that_ties_undeclared_clones_names_the_missing_role(write_model, caplog):
    network = nn.ModuleDict({name: nn.Linear(2, 2, bias=False) for name in ("encode", "decode")})
    network["decode"].weight = network["encode"].weight
    clones = {name: tensor.clone() for name, tensor in network.state_dict().items()}
    write_model(clones, roles={"encode.*": "tied:decode.weight"}).load_into(network)
    assert not caplog.messages
    write_model(clones).load_into(network)
    assert ['"tied:decode.weight"' in message for message in caplog.messages] == [True]
