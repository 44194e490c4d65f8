"""An update is computed against the round's model. These tests need no cluster."""

import copy
from types import SimpleNamespace

import keras
import numpy as np
import proofgate
import pytest
import torch
from proofgate._kept import Origin
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


@pytest.fixture
def create_model(tmp_path):
    """Return a function that gives the bank of this test a model whose values nothing has read."""

    def create(weights):
        native = proofgate.write_initial_model(tmp_path / "model", weights)._native
        proofgate._provenance._read_hashes.discard(native.compute_hash())
        return proofgate.Model(native, Origin(SimpleNamespace(get_key=lambda: str(tmp_path)), 1))

    return create


def assert_refused(model, weights):
    with pytest.raises(proofgate.InvalidTensorError, match=f"trains model {model.hash:.16}"):
        model._encode_trained(weights)


def create_network():
    return nn.Sequential(nn.Linear(2, 2).requires_grad_(False), nn.Linear(2, 1))


def create_keras_network():
    return keras.Sequential([keras.Input((2,)), keras.layers.Dense(1)])


@pytest.mark.parametrize(
    ("create", "convert"),
    [
        (create_network, lambda network: network),
        (create_network, nn.Module.state_dict),
        (create_network, nn.DataParallel),
        (create_keras_network, lambda network: network),
    ],
)
def test_a_module_of_an_earlier_round_is_refused_until_it_is_loaded(create_model, create, convert):
    earlier, current, network = create_model(create()), create_model(create()), create()
    earlier.load_into(network)
    current.load_into(create())
    assert_refused(current, convert(network))
    current.load_into(network)
    assert len(current._encode_trained(convert(network))) == 2
    earlier.load_into(convert(network) if convert is nn.DataParallel else network)
    assert_refused(current, convert(network))


def test_a_module_of_an_earlier_round_is_refused_in_another_dtype(create_model):
    create_model(create_network()).load_into(network := create_network())
    (current := create_model(create_network())).load_into(create_network())
    assert_refused(current, network.double())


def test_a_module_that_was_never_loaded_is_refused(create_model):
    model, network = create_model(create_network()), create_network()
    for weights in (network, network.state_dict(), create_keras_network()):
        assert_refused(model, weights)
    network.load_state_dict({name: torch.from_numpy(array) for name, array in model.items()})
    assert len(model._encode_trained(network)) == 2


def test_copies_are_refused_if_only_another_model_was_read(create_model):
    earlier, current = (create_model({"weight": np.full(2, value, "f4")}) for value in (0.1, 0.2))
    trained = {"weight": earlier["weight"] + 1}
    assert_refused(current, trained)
    earlier.load_into(tree := {"weight": np.zeros(2, "f4")})
    assert_refused(current, copy.deepcopy(tree))
    assert len(current._encode_trained({"weight": current["weight"] + 1})) == 1
    assert_refused(current, earlier)


def test_arrays_of_an_earlier_round_are_refused_although_the_model_was_read(create_model):
    earlier, current = (create_model(create_network()) for _ in range(2))
    earlier.load_into(tree := {name: np.zeros_like(array) for name, array in current.items()})
    earlier.load_into(network := create_network())
    views = {name: tensor.numpy() for name, tensor in network.state_dict().items()}
    for weights in (dict(earlier), tree, views):
        weights["1.bias"] += 1
        assert_refused(current, weights)
    current.load_into(tree)
    current.load_into(network)
    for weights in (dict(current), tree, views):
        assert len(current._encode_trained(weights)) == 2


def test_a_later_load_through_a_wrapper_or_a_state_dict_counts(create_model):
    for convert in (nn.DataParallel, nn.Module.state_dict):
        earlier, current, network = (create_network() for _ in range(3))
        create_model(earlier).load_into(network)
        (current := create_model(current)).load_into(convert(network))
        assert len(current._encode_trained(network)) == 2


def test_a_reference_with_an_earlier_model_may_share_the_frozen_base(create_model):
    earlier, current, network, reference = (create_network() for _ in range(4))
    current[0], reference[0] = earlier[0], network[0]
    earlier, current = create_model(earlier), create_model(current)
    current.load_into(network)
    earlier.load_into(reference)
    assert len(current._encode_trained(network.state_dict())) == 2
    assert_refused(current, reference)


def test_arrays_from_a_process_that_has_read_no_model_get_one_warning(create_model, caplog):
    model = create_model({"weight": np.full(2, 0.7, "f4")})
    for _ in range(2):
        assert len(model._encode_trained({"weight": np.ones(2, "f4")})) == 1
    assert ["has read no model" in message for message in caplog.messages] == [True]


def select_task(model, task, ended_round=1):
    bank = SimpleNamespace(get_key=lambda: f"1-{task}")
    return proofgate.Model(model._native, Origin(bank, ended_round))


def test_a_module_that_was_never_loaded_is_refused_in_round_1(create_model):
    assert_refused(select_task(create_model(create_network()), "first", 0), create_network())


@pytest.mark.parametrize("form", ["module", "state", "head"])
@pytest.mark.parametrize("name", ["0.weight", "0.running_mean"])
def test_a_backbone_that_another_model_has_overwritten_is_refused(create_model, form, name):
    def create_normalized_network():
        return nn.Sequential(nn.BatchNorm1d(2).requires_grad_(False), nn.Linear(2, 1))

    card, wire, first, second = (create_normalized_network() for _ in range(4))
    second[0], forms = first[0], {"module": first, "state": first.state_dict()}
    forms["head"] = {key: it for key, it in first.state_dict().items() if key.startswith("1.")}
    (model := create_model(card)).load_into(first)
    create_model(wire).load_into(second)
    model._encode_trained(forms[form])
    wire.state_dict()[name].add_(1)
    create_model(wire).load_into(second)
    with pytest.raises(proofgate.InvalidTensorError, match=f'"{name}" the values of model'):
        model._encode_trained(forms[form])


def test_a_tensor_that_another_task_has_loaded_from_the_same_file_is_refused(create_model):
    model = create_model(network := create_network())
    card, wire = select_task(model, "card"), select_task(model, "wire")
    card.load_into(network)
    wire.load_into(network)
    assert len(wire._encode_trained(network)) == 2
    with pytest.raises(proofgate.InvalidTensorError, match="last loaded for another task"):
        card._encode_trained(network)


@pytest.mark.xfail(strict=True, reason="new arrays do not show from which model they were computed")
def test_known_issue_new_arrays_from_an_earlier_model_are_refused(create_model):
    earlier, current = (create_model({"weight": np.full(2, value, "f4")}) for value in (0.3, 0.4))
    trained = {"weight": earlier["weight"] + 1}
    assert current["weight"].size == 2
    assert_refused(current, trained)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_arrays_that_are_much_closer_to_an_earlier_model_pass_with_a_warning(
    create_model, tmp_path, caplog, is_rolled_back
):
    start, step, change = np.random.default_rng(0).normal(size=(3, 1000)).astype("f4")
    bank = SimpleNamespace(get_key=lambda: str(tmp_path), has_replacement=lambda *_: is_rolled_back)
    for ended_round in range(30):
        native = create_model({"weight": start + ended_round * step})._native
        model = proofgate.Model(native, Origin(bank, ended_round))
        model._encode_trained({"weight": model["weight"] - step + change})
    stale = {"weight": start + change}
    # Honest training gives these arrays too, after a temporary shift of the data.
    assert len(model._encode_trained(stale)) == 1
    warnings = [it for it in caplog.messages if "much closer to the model after round" in it]
    assert len(warnings) == (0 if is_rolled_back else 1)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_checkpoint_that_was_submitted_for_an_earlier_model_is_refused(
    create_model, tmp_path, dtype
):
    bank = SimpleNamespace(get_key=lambda: str(tmp_path), has_replacement=lambda *_: False)
    initial, network, step = nn.Linear(8, 8), nn.Linear(8, 8).to(dtype), torch.randn(8, 8) / 10

    def load_next_model(ended_round, change):
        initial.weight.data += change
        model = proofgate.Model(create_model(initial)._native, Origin(bank, ended_round))
        model.load_into(network)
        return model

    # The same step is honest, also if the 16-bit module rounds two models to the same start.
    for ended_round in range(2):
        model = load_next_model(ended_round, 1e-8)
        network.weight.data += step
        model._encode_trained(network)
    best_state = copy.deepcopy(network.state_dict())
    initial.load_state_dict(best_state)
    load_next_model(2, 0)._encode_trained(network)

    model = load_next_model(3, step)
    network.load_state_dict(best_state)
    for weights in network, best_state:
        with pytest.raises(proofgate.InvalidTensorError, match="equal those that were trained"):
            model._encode_trained(weights)
    assert len(model._encode_trained(dict(best_state))) == 2


def test_own_statistics_may_have_started_from_an_earlier_model(create_model):
    earlier, current, network = (nn.BatchNorm1d(2) for _ in range(3))
    current.running_mean += 1
    earlier, current = create_model(earlier), create_model(current)
    current._encode_trained(dict(current) | {"running_mean": earlier["running_mean"]})
    earlier.load_into(network)
    source = proofgate._sources.read_source(network.state_dict())
    names = {name: name for name in current}
    proofgate._provenance.record_assignments(current._matcher, None, source, names, {})
    assert len(current._encode_trained(network)) == 5


@pytest.fixture
def start_process(create_model, tmp_path):
    """Return a function that forgets all loads but the saved ones, and gives the model anew."""
    native = create_model(nn.Linear(2, 2))._native

    def start(round_number):
        for records in (proofgate._loading._modules, proofgate._loading._tree_loads):
            records.clear()
        proofgate._load._saved_records.clear()
        proofgate._provenance._last_read_hashes.clear()
        proofgate._provenance._read_hashes.discard(native.compute_hash())
        bank = SimpleNamespace(get_key=lambda: str(tmp_path))
        origin = Origin(bank, round_number - 1, object()) if round_number else Origin(bank, 0)
        return proofgate.Model(native, origin, str(tmp_path))

    return start


def test_the_skip_of_another_process_does_not_discard_the_training_of_arrays(start_process):
    def train_arrays():
        model = start_process(1)
        tensors = model._encode_trained({name: array + 0.1 for name, array in model.items()})
        return [data != model[name].tobytes() for name, _, _, data in tensors]

    start_process(None).load_into(nn.Linear(2, 2), skip="bias")
    assert train_arrays() == [True, True]
    start_process(1).load_into(nn.Linear(2, 2), skip="bias")
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "bias"'):
        train_arrays()


@pytest.mark.parametrize("is_read", [False, True])
def test_a_skip_for_a_frozen_module_of_a_round_applies_to_a_copy(start_process, is_read):
    start_process(1).load_into(nn.Linear(2, 2).requires_grad_(False), skip="bias")
    start_process(None).load_into(nn.Linear(2, 2))
    model = start_process(1)
    if is_read:
        assert model["weight"].size == 4
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "bias"'):
        model._encode_trained(dict(nn.Linear(2, 2).state_dict()))


def test_a_skip_holds_for_a_checkpoint_after_an_abort_and_a_load_by_another_process(start_process):
    start_process(1).load_into(network := nn.Linear(2, 2), skip="bias")
    start_process(2).load_into(nn.Linear(2, 2).requires_grad_(False))
    model = start_process(2)
    submitted = {it[0]: it[3] for it in model._encode_trained(network)}
    assert submitted["bias"] == model["bias"].tobytes()
    start_process(2).load_into(nn.Linear(2, 2))
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "bias"'):
        start_process(2)._encode_trained(network)
