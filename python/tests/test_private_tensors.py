"""No local or skipped tensor leaves under another name, or loses its role. No cluster."""

import copy
from functools import partial
from types import SimpleNamespace

import keras
import proofgate
import pytest
import torch
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from proofgate._kept import Origin
from proofgate.flower import run_client
from scripted_bank import ScriptedBank
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

VIEWS = {
    "same": lambda table: table,
    "transposed": lambda table: table.T,
    "rows": lambda table: table[1:],
    "columns": lambda table: table[:, 1:3],
    "transposed rows": lambda table: table[1:].T,
    "reshaped": lambda table: table.reshape(2, 16),
    "flat": lambda table: table.reshape(-1),
}
LOCAL = {"customers": "local"}
raises_tie = partial(pytest.raises, proofgate.InvalidTensorError, match='"decoder".*"customers"')


@pytest.fixture
def write_model(tmp_path):
    return partial(proofgate.write_initial_model, tmp_path / "model")


def create_network(create_view=torch.clone):
    network, table = nn.Module(), torch.randn(8, 4)
    network.customers, network.decoder = nn.Parameter(table), nn.Parameter(create_view(table))
    network.head = nn.Linear(4, 1)
    return network


def create_untied_network(create_view):
    return create_network(lambda table: torch.randn_like(create_view(table)))


class ReplyingClient(NumPyClient):
    def __init__(self, network):
        self.network = network

    def fit(self, parameters, config):
        return [it.numpy().copy() for it in self.network.state_dict().values()], 1, {}


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("is_local", [False, True])
def test_a_view_of_a_private_tensor_is_refused_through_every_interface(write_model, view, is_local):
    model = write_model(create_untied_network(VIEWS[view]), roles=LOCAL if is_local else {})
    skip, network = [] if is_local else ["customers"], create_network(VIEWS[view])
    expected, state = network.customers.tolist(), network.state_dict()
    arrays = {name: tensor.numpy() for name, tensor in state.items()}
    for target in (network, nn.ModuleDict({"module": network}), state, arrays):
        with pytest.raises(proofgate.InvalidTensorError, match='decoder", which is shared'):
            model.load_into(target, skip=skip)
    assert network.customers.tolist() == expected
    if view == "flat":  # A vector is not compared by its values.
        return
    with raises_tie():
        run_client(ScriptedBank(model, []), ReplyingClient(network), skip=skip)
    copies = {name: array.copy() for name, array in arrays.items()}
    model.load_into(copy.deepcopy(copies), skip=skip)
    for weights in (network, state, copies, list(copies.values())):
        with raises_tie():
            model._encode_trained(weights)


@pytest.mark.parametrize("view", list(VIEWS)[1:])
@pytest.mark.parametrize("role", ["local", "frozen"])
def test_a_view_needs_the_role_of_its_table(write_model, view, role):
    with raises_tie():
        write_model(create_network(VIEWS[view]), roles={"customers": role})
    write_model(create_network(VIEWS[view]), roles=dict.fromkeys(["customers", "decoder"], role))


def test_disjoint_columns_of_one_matrix_can_have_different_roles(write_model):
    network, matrix = create_network(), torch.randn(8, 8)
    network.customers.data, network.decoder.data = matrix[:, :4], matrix[:, 4:]
    (model := write_model(network, roles=LOCAL)).load_into(network)
    matrix += 1
    assert len(model._encode_trained(network)) == 3


def test_a_flower_client_must_skip_all_names_of_a_tie(write_model):
    model = write_model(create_network(VIEWS["same"]))
    client = ReplyingClient(create_untied_network(VIEWS["same"]))  # As after noise.
    with raises_tie():
        run_client(ScriptedBank(model, []), client, skip="customers")
    assert run_client(ScriptedBank(model, []), client, skip=["customers", "decoder"])


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16])
def test_a_skipped_float16_array_of_a_flower_client_is_unchanged(write_model, dtype):
    model = write_model(create_untied_network(torch.clone).to(dtype))
    own_table = torch.randn(8, 4).half().numpy()

    class Client(NumPyClient):
        def get_parameters(self, config):
            return self.fit(list(model.values()), config)[0]

        def fit(self, parameters, config):
            return [own_table, *parameters[1:]], 1, {}

    run_client(bank := ScriptedBank(model, [None]), Client(), skip="customers")
    assert [it["customers"].tolist() for it in bank.submissions] == [
        model["customers"].tolist()
    ] * 2


def test_a_skipped_output_layer_that_the_model_lacks_may_use_a_shared_table(write_model):
    network = nn.ModuleDict({"words": nn.Embedding(6, 2)})
    model = write_model(network, roles={"*": "shared"})
    network["head"] = nn.Linear(2, 6)
    network["head"].weight = network["words"].weight
    model.load_into(network, skip="head.*")
    for weights in (network, network.state_dict(), copy.deepcopy(network.state_dict())):
        assert [tensor[0] for tensor in model._encode_trained(weights)] == ["words.weight"]


def test_a_failure_of_get_parameters_costs_only_its_round(write_model):
    errors, network = [OSError("no database")], create_untied_network(torch.clone)

    def create_client(context):
        if errors:
            raise errors.pop()
        return ReplyingClient(network).to_client()

    bank = ScriptedBank(write_model(network, roles=LOCAL), [None])
    assert [it.round_number for it in run_client(bank, ClientApp(create_client))] == [2]


def select_task(model, task):
    return proofgate.Model(model._native, Origin(SimpleNamespace(get_key=lambda: f"1-{task}"), 1))


def test_a_rewritten_model_keeps_its_roles_and_takes_its_changed_arrays(write_model):
    network = create_untied_network(torch.clone)
    network.register_buffer("mask", torch.randn(2, 2).bfloat16())
    model = write_model(network, ["mask"], roles=LOCAL)
    assert write_model(model) == model
    model["decoder"][0] = 7
    rewritten = write_model(model, roles={"head.bias": "frozen"})
    roles = [rewritten.get_role(name) for name in ("customers", "mask", "head.bias", "decoder")]
    assert roles == ["local", "frozen", "frozen", "trained"]
    assert rewritten["decoder"][0, 0] == 7 and rewritten.order == model.order


@pytest.mark.parametrize("form", ["dict", "list", "copies", "module"])
def test_weights_from_a_model_need_a_role_for_its_local_tensor(write_model, form):
    network = create_untied_network(torch.clone)
    model = select_task(write_model(network, roles=LOCAL), "rewritten")
    proofgate._roles._written_hashes.discard(model.hash)
    model.load_into(network)
    forms = {"dict": dict(model), "list": list(model.values()), "module": network}
    weights = (forms | {"copies": copy.deepcopy(dict(model))})[form]
    with pytest.raises(proofgate.InvalidTensorError, match="local, and would lose that role"):
        write_model(weights)
    assert all(map((shared := write_model(weights, roles={"*": "shared"})).is_trained, shared))


def test_a_tensor_that_one_task_declares_local_is_not_shared_in_another(write_model):
    card = select_task(write_model(create_untied_network(torch.clone), roles=LOCAL), "card")
    wire = select_task(write_model(create_untied_network(torch.clone)), "wire")
    wire.load_into(network := create_untied_network(torch.clone))
    card.load_into(network, skip=["decoder", "head.*"])
    for use_network in (wire._encode_trained, wire.load_into):
        with pytest.raises(proofgate.InvalidTensorError, match='task declares "customers" local'):
            use_network(network)
    wire.load_into(network, skip="customers")


def test_a_skip_through_a_reader_applies_to_a_copy(write_model):
    promoted = write_model(network := create_untied_network(torch.clone))
    promoted.load_into(network, skip="customers")
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "customers"'):
        select_task(promoted, "reader")._encode_trained(copy.deepcopy(network))


def create_keras_network(create_layer, own_size, is_swapped):
    inputs = [keras.Input((1,), name=name) for name in ("customer", "merchant")]
    layers = [create_layer(size) for size in (own_size, 4)]
    vectors = [layer(rows) for layer, rows in zip(layers, inputs, strict=True)]
    output = keras.layers.Concatenate()(vectors[::-1] if is_swapped else vectors)
    return keras.Model(inputs, output), layers[0].weights[0].path


@pytest.mark.parametrize("kind", ["table", "table of a file", "dense"])
def test_a_local_keras_layer_of_another_shape_is_not_taken_for_a_shared_one(write_model, kind):
    def create_layer(size):
        is_dense = kind == "dense"
        return (
            keras.layers.Dense(size, use_bias=False)
            if is_dense
            else keras.layers.Embedding(size, 2)
        )

    initial, name = create_keras_network(create_layer, 1, False)
    model = write_model(initial, roles={"*": "shared"})
    model = write_model(model if "file" in kind else initial, roles={"*": "shared", name: "local"})
    for own_size in (4, 9):
        model.load_into(create_keras_network(create_layer, own_size, False)[0])
    with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
        model.load_into(create_keras_network(create_layer, 4, True)[0])


def test_a_copy_is_refused_if_the_module_has_tied_a_local_tensor_after_its_load(write_model):
    (model := write_model(network := create_network(), roles=LOCAL)).load_into(network)
    network.decoder = network.customers
    with raises_tie():
        model._encode_trained({name: it.clone() for name, it in network.state_dict().items()})


@pytest.mark.parametrize("start", [torch.zeros(2, 4), torch.linspace(0.1, 0.9, 5)])
def test_a_shared_and_a_local_branch_may_get_equal_gradients(write_model, start):
    model = write_model({"customers": start.clone(), "decoder": start.clone()}, roles=LOCAL)
    trained = start + torch.randn_like(start)
    assert len(model._encode_trained({"customers": trained.clone(), "decoder": trained})) == 1
