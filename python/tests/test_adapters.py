"""A module with several PEFT adapters submits the one that it has trained. No cluster."""

import copy
from types import SimpleNamespace

import numpy as np
import peft
import proofgate
import pytest
import torch
from proofgate._kept import Origin
from proofgate._tensors import decode_tensor
from torch import nn

CONFIGS = {
    "lora": lambda: peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["1"]),
    "loha": lambda: peft.LoHaConfig(r=2, target_modules=["0"]),
    "ia3": lambda: peft.IA3Config(target_modules=["0"], feedforward_modules=[]),
}
FORMS = {
    "module": lambda network: network,
    "wrapper": nn.DataParallel,
    "module copy": copy.deepcopy,
    "state": lambda network: network.state_dict(),
    "state copy": lambda network: copy.deepcopy(network.state_dict()),
}


@pytest.fixture(params=CONFIGS)
def create_network(request):
    def create():
        base = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))
        network = peft.get_peft_model(base, CONFIGS[request.param]())
        network.add_adapter("personal", CONFIGS[request.param]())
        return network

    return create


@pytest.fixture
def create_model(create_network, tmp_path):
    """Return a function that gives the model of a task. All tasks start from one file."""
    adapter = peft.get_peft_model_state_dict(create_network())
    native = proofgate.write_initial_model(tmp_path / "model", adapter)._native

    def create(task="card"):
        bank = SimpleNamespace(get_key=lambda: f"1-{tmp_path}-{task}")
        return proofgate.Model(native, Origin(bank, 1))

    return create


def load_and_train(network, models, offsets, active_adapter):
    for adapter, model in models.items():
        network.set_adapter(adapter)
        model.load_into(network)
    for name, parameter in network.named_parameters():
        parameter.data += sum(it for key, it in offsets.items() if key in name.split("."))
    network.set_adapter(active_adapter)
    return network


def assert_submitted_offset(model, weights, expected):
    tensors = model._encode_trained(weights)
    assert len(tensors) == len(model)
    for tensor in tensors:
        np.testing.assert_allclose(decode_tensor(*tensor) - model[tensor[0]], expected, atol=1e-5)


def assert_refused(model, weights):
    with pytest.raises(proofgate.InvalidTensorError) as error:
        model._encode_trained(weights)
    assert '"default"' in str(error.value) and '"personal"' in str(error.value)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("load_order", "offsets", "active_adapter", "is_clear"),
    [
        (["default"], {"default": 1, "personal": 2}, "default", True),
        (["personal", "default"], {"default": 1, "personal": 2}, "default", True),
        (["default", "personal"], {"default": 1}, "default", True),
        (["default", "personal"], {"default": 1}, "personal", False),
        (["default", "personal"], {"default": 1, "personal": 2}, "default", False),
        (["personal", "default"], {"default": 1, "personal": 2}, "personal", False),
        (["personal"], {"default": 1}, "default", False),
        (["default"], {"default": 1, "personal": 2}, "personal", False),
    ],
    ids=str,
)
def test_the_adapter_is_submitted_if_the_loads_and_the_active_one_agree(
    create_network, create_model, form, load_order, offsets, active_adapter, is_clear
):
    models = dict.fromkeys(load_order, model := create_model())
    network = load_and_train(create_network(), models, offsets, active_adapter)
    if is_clear and (len(load_order) == 1 or "state" not in form):
        assert_submitted_offset(model, FORMS[form](network), 1)
    else:
        assert_refused(model, FORMS[form](network))


def test_the_dict_of_one_adapter_is_submitted_if_that_adapter_was_loaded(
    create_network, create_model
):
    model, offsets = create_model(), {"default": 1, "personal": 2}
    network = load_and_train(create_network(), {"personal": model}, offsets, "default")
    assert_refused(model, peft.get_peft_model_state_dict(network))
    load_and_train(network, dict.fromkeys(offsets, model), offsets, "default")
    for adapter, offset in offsets.items():
        weights = peft.get_peft_model_state_dict(network, adapter_name=adapter)
        assert_submitted_offset(model, weights, offset)


@pytest.mark.parametrize("form", ["module", "state", "module copy"])
def test_each_task_gets_its_own_adapter_whichever_is_active(create_network, create_model, form):
    models = {"default": create_model("card"), "personal": create_model("wire")}
    offsets = {"default": 1, "personal": 2}
    network = load_and_train(create_network(), models, offsets, "personal")
    for adapter, model in models.items():
        assert_submitted_offset(model, FORMS[form](network), offsets[adapter])


def test_an_injected_adapter_is_loaded_if_it_is_active(tmp_path):
    network = nn.Sequential(nn.Linear(4, 4))
    for adapter in ("default", "personal"):
        peft.inject_adapter_in_model(peft.LoraConfig(target_modules=["0"]), network, adapter)
    weights = {"0.lora_A.weight": torch.ones(8, 4), "0.lora_B.weight": torch.ones(4, 8)}
    network[0].set_adapter("personal")
    proofgate.write_initial_model(tmp_path / "model", weights).load_into(network)
    assert network[0].lora_B["personal"].weight.all() and not network[0].lora_B.default.weight.any()


def test_an_adapter_that_was_added_after_the_load_is_refused(create_network, create_model):
    (network := create_network()).delete_adapter("personal")
    (model := create_model()).load_into(network)
    network.add_adapter("personal", copy.deepcopy(network.peft_config["default"]))
    assert_refused(model, peft.get_peft_model_state_dict(network, adapter_name="personal"))
