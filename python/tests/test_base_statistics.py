"""A PEFT base with running statistics, under a model that is only the adapter. No cluster."""

import copy
from types import SimpleNamespace

import peft
import proofgate
import pytest
import torch
from proofgate._kept import Origin
from torch import nn

ROWS = torch.linspace(-2, 2, 32).reshape(8, 4)


def create_network(seed=0, saved_modules=None, **options):
    torch.manual_seed(seed)
    base = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    base(torch.randn(8, 4))
    config = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=saved_modules, **options)
    return peft.get_peft_model(base, config).eval()


def change_statistics(network):
    network.train()(ROWS + 5)
    return network.eval()


def merge_and_unmerge_adapter(network):
    nn.init.normal_(network.get_base_model()[0].lora_B["default"].weight, std=0.3)
    network.merge_adapter()
    network.unmerge_adapter()


@pytest.fixture
def model(tmp_path):
    adapter = peft.get_peft_model_state_dict(create_network())
    return proofgate.write_initial_model(tmp_path / "model", adapter)


@pytest.mark.parametrize("convert_network", [lambda it: it, copy.deepcopy, nn.DataParallel])
def test_a_trained_module_computes_the_published_model(model, caplog, convert_network):
    model.load_into(network := create_network())
    network = convert_network(change_statistics(network))
    for _ in range(2):
        model.load_into(network)
        assert network(ROWS).equal(create_network()(ROWS))
    assert ["modules_to_save" in message for message in caplog.messages] == [True]


@pytest.mark.parametrize("options", [{"keep_statistics": True}, {"skip": "*.running_*"}])
def test_a_bank_can_keep_the_statistics_of_its_base(model, options):
    model.load_into(network := create_network(), **options)
    expected = change_statistics(network)(ROWS)
    model.load_into(network, **options)
    assert network(ROWS).equal(expected)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_base_that_merging_has_rounded_gets_its_statistics_back(model, dtype):
    model.load_into(network := create_network())
    layers = change_statistics(network).to(dtype).get_base_model()
    weight = layers[0].weight.clone()
    nn.init.normal_(layers[0].lora_B["default"].weight, std=0.3)
    network.merge_adapter()
    network.unmerge_adapter()
    assert not layers[0].weight.equal(weight)
    model.load_into(network, is_new_base=False)
    assert layers[1].running_mean.equal(create_network().to(dtype).get_base_model()[1].running_mean)


def test_merging_into_a_unit_with_tiny_weights_is_no_other_base(tmp_path):
    torch.manual_seed(0)
    base = nn.Sequential(nn.Linear(16, 32), nn.BatchNorm1d(32))
    base[0].weight.data[0] *= 1e-6
    config = peft.LoraConfig(r=2, target_modules=["0"], init_lora_weights=False)
    network = peft.get_peft_model(base, config)
    adapter = peft.get_peft_model_state_dict(network)
    (model := proofgate.write_initial_model(tmp_path / "model", adapter)).load_into(network)
    network.train()(torch.randn(8, 16))
    network.merge_adapter()
    network.unmerge_adapter()
    model.load_into(network, is_new_base=False)
    assert not base[1].running_mean.any()


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
@pytest.mark.parametrize("is_merged", [False, True])
def test_a_base_that_was_narrowed_and_widened_gets_its_statistics_back(model, dtype, is_merged):
    model.load_into(network := create_network())
    expected = create_network().get_base_model()[1].running_mean
    for _ in range(2):
        if is_merged:
            merge_and_unmerge_adapter(network)
        change_statistics(network).to(dtype).float()
        if is_merged:
            merge_and_unmerge_adapter(network)
        model.load_into(network, is_new_base=False)
        assert network.get_base_model()[1].running_mean.equal(expected)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_rounded_statistics_are_not_reported_as_trained(model, caplog, dtype):
    model.load_into(network := create_network())
    model.load_into(network.to(dtype).float())
    assert not caplog.messages


def test_a_base_whose_parameters_and_statistics_have_changed_needs_a_decision(model):
    model.load_into(network := create_network())
    merge_and_unmerge_adapter(change_statistics(network).bfloat16())
    trained = network.float()(ROWS)
    for _ in range(2):
        with pytest.raises(proofgate.InvalidTensorError, match="running_mean.*is_new_base=False"):
            model.load_into(network)
    assert network(ROWS).equal(trained)
    model.load_into(network, is_new_base=False)
    expected = create_network().get_base_model()[1].running_mean
    assert network.get_base_model()[1].running_mean.equal(expected)


@pytest.mark.parametrize("first_dtype", [torch.float32, torch.bfloat16])
def test_a_fine_tuned_base_with_bfloat16_values_keeps_its_statistics(model, first_dtype):
    model.load_into(network := create_network().to(first_dtype).float())
    layers = change_statistics(network).get_base_model()
    layers[2].weight.data.copy_((1.01 * layers[2].weight).bfloat16())
    expected = layers[1].running_mean.clone()
    model.load_into(network, is_new_base=True)
    assert layers[1].running_mean.equal(expected)


def test_another_base_keeps_its_statistics(model):
    model.load_into(network := create_network())
    network.load_state_dict(create_network(1).state_dict())
    model.load_into(network, is_new_base=True)
    model.load_into(change_statistics(network))
    assert network(ROWS).equal(create_network(1)(ROWS))


def test_statistics_in_modules_to_save_are_submitted(tmp_path, caplog):
    network = create_network(saved_modules=["1"])
    adapter = peft.get_peft_model_state_dict(network)
    model = proofgate.write_initial_model(tmp_path / "model", adapter)
    for _ in range(2):
        model.load_into(network)
        tensors = model._encode_trained(change_statistics(network))
    statistics = [tensor for tensor in tensors if model.get_role(tensor[0]) == "statistic"]
    assert [tensor[3] != model[tensor[0]].tobytes() for tensor in statistics] == [True] * 2
    assert not caplog.messages


def test_a_module_with_a_merged_adapter_is_refused(model):
    (network := create_network()).merge_adapter()
    with pytest.raises(proofgate.InvalidTensorError, match="unmerge_adapter"):
        model.load_into(network)


@pytest.fixture
def bank_model(model, tmp_path):
    bank = SimpleNamespace(get_key=lambda: str(tmp_path))
    return proofgate.Model(model._native, Origin(bank, 1), str(tmp_path / "task"))


def restore_checkpoint(network):
    (restored := create_network(2)).load_state_dict(network.state_dict())
    return restored


def test_a_checkpoint_of_the_whole_module_gets_the_original_statistics(bank_model):
    bank_model.load_into(network := create_network())
    for _ in range(2):
        bank_model.load_into(network := restore_checkpoint(change_statistics(network)))
        assert network(ROWS).equal(create_network()(ROWS))


def test_a_restart_with_other_parameters_and_statistics_needs_a_decision(bank_model):
    bank_model.load_into(create_network())
    with pytest.raises(proofgate.InvalidTensorError, match="is_new_base=True"):
        bank_model.load_into(create_network(1))
    bank_model.load_into(create_network(1), is_new_base=True)
    for seed in (0, 1):
        bank_model.load_into(network := change_statistics(create_network(seed)))
        assert network(ROWS).equal(create_network(seed)(ROWS))


def test_a_corrupt_record_of_a_base_is_replaced(bank_model, tmp_path, caplog):
    bank_model.load_into(create_network())
    (path,) = tmp_path.glob("task/base-statistics/*/*")
    path.write_bytes(b"corrupt")
    for _ in range(2):
        bank_model.load_into(create_network())
    assert [str(path) in message for message in caplog.messages] == [True]


@pytest.mark.parametrize("is_declared", [False, True])
def test_another_lora_alpha_is_refused(tmp_path, is_declared):
    weights, roles = create_network(lora_alpha=8), {}
    if is_declared:
        weights, roles = peft.get_peft_model_state_dict(weights), {"*lora_B*": "scaling:4"}
    model = proofgate.write_initial_model(tmp_path / "model", weights, roles=roles)
    model.load_into(create_network(lora_alpha=8))
    with pytest.raises(
        proofgate.InvalidTensorError, match=r"scaling 8.0, expected 4.0.*lora_alpha"
    ):
        model.load_into(create_network(lora_alpha=16))


@pytest.fixture
def select_task(model, tmp_path):
    def select(task, is_bank=True):
        origin = Origin(SimpleNamespace(get_key=lambda: f"1-{tmp_path}-{task}"), 1)
        return proofgate.Model(model._native, origin if is_bank else None, str(tmp_path / task))

    return select


@pytest.mark.parametrize("first_task", ["card", "wire", "reader", "file"])
def test_a_checkpoint_gets_the_original_statistics_whichever_task_comes_first(
    model, select_task, first_task
):
    models = {task: select_task(task) for task in ("card", "wire")}
    network = create_network()
    for each in models.values():
        each.load_into(network)
        change_statistics(network)
    first_model = (models | {"reader": select_task("wire", False), "file": model})[first_task]
    first_model.load_into(network := restore_checkpoint(network))
    assert first_task == "file" or network(ROWS).equal(create_network()(ROWS))
    for each in models.values():
        each.load_into(network)
        assert network(ROWS).equal(create_network()(ROWS))


@pytest.mark.parametrize("is_new_base", [False, True])
def test_other_statistics_in_a_new_task_need_a_decision(select_task, is_new_base):
    select_task("card").load_into(network := create_network())
    select_task("equal").load_into(create_network())
    network = restore_checkpoint(change_statistics(network))
    expected = (network if is_new_base else create_network())(ROWS)
    with pytest.raises(proofgate.InvalidTensorError, match="another task.*is_new_base=False"):
        select_task("wire").load_into(network)
    select_task("wire").load_into(network, is_new_base=is_new_base)
    assert network(ROWS).equal(expected)


@pytest.mark.xfail(strict=True, reason="an adapter without its module shows nothing of its base")
def test_known_issue_another_base_is_refused(model):
    with pytest.raises(proofgate.InvalidTensorError):
        model.load_into(create_network(1))


@pytest.fixture
def recorded_model(tmp_path):
    network = create_network(saved_modules=["2"])
    adapter = peft.get_peft_model_state_dict(network)
    model = proofgate.write_initial_model(tmp_path / "model", adapter)
    return proofgate.write_initial_model(tmp_path / "copy", model)


def test_a_model_records_the_base_and_the_scaling_of_its_adapter(recorded_model):
    with pytest.raises(proofgate.InvalidTensorError, match="other values in .*0.base_layer.weight"):
        recorded_model.load_into(create_network(1, ["2"]))
    with pytest.raises(proofgate.InvalidTensorError, match="scaling 8.0, expected 4.0"):
        recorded_model.load_into(create_network(0, ["2"], lora_alpha=16))
    recorded_model.load_into(create_network(1, ["2"]), skip=["*.base_layer.*", "*.running_*"])


def test_a_model_whose_base_has_new_statistics_replaces_their_record(recorded_model, tmp_path):
    recorded_model.load_into(network := create_network(0, ["2"]))
    recalibrated = change_statistics(create_network(0, ["2"]))
    adapter = peft.get_peft_model_state_dict(recalibrated)
    model = proofgate.write_initial_model(tmp_path / "new", adapter)
    with pytest.raises(proofgate.InvalidTensorError, match="other values in .*running_mean"):
        model.load_into(network)
    network.load_state_dict(recalibrated.state_dict())
    for _ in range(2):
        model.load_into(network)
        assert network(ROWS).equal(recalibrated(ROWS))
        change_statistics(network)


def test_a_checkpoint_with_trained_statistics_is_no_original_base(recorded_model):
    network = change_statistics(create_network(0, ["2"]))
    with pytest.raises(proofgate.InvalidTensorError, match="other values in .*running_mean"):
        recorded_model.load_into(network)
    recorded_model.load_into(network, keep_statistics=True)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float64])
@pytest.mark.parametrize("wrap_network", [lambda it: it, nn.DataParallel])
def test_the_recorded_base_may_be_rounded_and_wrapped(recorded_model, dtype, wrap_network):
    network, other = (create_network(seed, ["2"]) for seed in (0, 1))
    nn.init.normal_(network.get_base_model()[2].original_module.weight)
    recorded_model.load_into(wrapper := wrap_network(network.to(dtype)))
    change_statistics(network.float())
    recorded_model.load_into(wrapper, is_new_base=False)
    with pytest.raises(proofgate.InvalidTensorError, match="other values"):
        recorded_model.load_into(wrap_network(other.to(dtype)))
