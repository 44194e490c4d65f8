"""Offloaded, quantized and sharded modules, named adapters and widened weights. No cluster."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import proofgate
import pytest
import torch
from proofgate._precision import round_array
from proofgate._tensors import decode_tensor
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore:.*(deprecated|quantization)")


@pytest.fixture
def write_model(tmp_path):
    return lambda *arguments: proofgate.write_initial_model(tmp_path / "model", *arguments)


def encode_submission(model, weights):
    """Return the arrays that `submit` compares with the model."""
    return {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(weights)}


def create_network(is_base_frozen=True):
    return nn.Sequential(nn.Linear(8, 8).requires_grad_(not is_base_frozen), nn.Linear(8, 2))


def offload_base(network, directory, device):
    accelerate = pytest.importorskip("accelerate")
    if device == "cpu":
        accelerate.cpu_offload(network[0], "cpu")
        return network
    return accelerate.dispatch_model(network, {"0": "disk", "1": "cpu"}, "cpu", None, directory)


@pytest.mark.parametrize("device", ["cpu", "disk"])
@pytest.mark.parametrize("is_base_frozen", [True, False])
def test_an_offloaded_layer_is_loaded(write_model, tmp_path, device, is_base_frozen):
    network, rows = offload_base(create_network(), tmp_path, device), torch.randn(4, 8)
    assert network[0].weight.is_meta
    for _ in range(2):
        initial = create_network(is_base_frozen)
        model = write_model(initial)
        model.load_into(network)
        assert network(rows).equal(initial(rows))
    expected = {name: model[name] for name in model if model.is_trained(name)}
    for weights in (network, network.state_dict()):
        np.testing.assert_equal(encode_submission(model, weights), expected)
    np.testing.assert_equal(dict(write_model(network)), dict(model))


def test_an_offloaded_16_bit_layer_is_submitted_as_unchanged(write_model, tmp_path):
    model = write_model(create_network(False))
    model.load_into(network := offload_base(create_network().bfloat16(), tmp_path, "cpu"))
    np.testing.assert_equal(encode_submission(model, network)["0.weight"], model["0.weight"])


def test_a_layer_that_cannot_be_trained_is_refused_before_training(write_model, tmp_path):
    model = write_model(create_network(False))
    with pytest.raises(proofgate.InvalidTensorError, match='"0.weight" is on the device "meta"'):
        model.load_into(create_network().to("meta"))
    with pytest.raises(proofgate.InvalidTensorError, match='has offloaded tensor "0.weight"'):
        model.load_into(offload_base(create_network(False), tmp_path, "disk"))


class Linear4bit(nn.Module):
    """Has the state of bitsandbytes' layer: it saves entries that it does not load."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(32, 1, dtype=torch.uint8), requires_grad=False)
        self.bias = nn.Parameter(torch.zeros(8), requires_grad=False)

    def _save_to_state_dict(self, state, prefix, keep_vars):
        super()._save_to_state_dict(state, prefix, keep_vars)
        state[f"{prefix}weight.absmax"] = torch.ones(1)
        state[f"{prefix}weight.quant_state.bitsandbytes__nf4"] = torch.ones(9, dtype=torch.uint8)


@pytest.mark.parametrize(
    "create_base", [Linear4bit, lambda: torch.ao.nn.quantized.dynamic.Linear(8, 8)]
)
def test_a_quantized_base_stays_with_its_bank(write_model, create_base):
    initial, network = (nn.Sequential(create_base(), nn.Linear(8, 2)) for _ in range(2))
    model = write_model(initial)
    assert set(model) - {"0.bias"} == {"1.weight", "1.bias"}
    model.load_into(network)
    assert network[1].weight.equal(initial[1].weight)
    assert list(encode_submission(model, network.state_dict())) == ["1.weight", "1.bias"]

    model = write_model(create_network())
    with pytest.raises(proofgate.InvalidTensorError, match='"0.weight".* as skip'):
        model.load_into(network)
    model.load_into(network, skip="0.*")
    assert list(encode_submission(model, network.state_dict())) == ["1.weight", "1.bias"]


@pytest.mark.parametrize("adapters", [["fraud"], ["default", "fraud"], ["fraud", "lora_A"]])
@pytest.mark.parametrize(
    "saved_name", ["lora_A.weight", "lora_A.default.weight", "lora_A.x.weight"]
)
def test_the_active_adapter_is_loaded_whatever_its_name(write_model, adapters, saved_name):
    module = nn.Module()
    module.base_layer = nn.Linear(2, 2).requires_grad_(False)
    module.lora_A = nn.ModuleDict(
        {name: nn.Linear(2, 1, bias=False).requires_grad_(name == "fraud") for name in adapters}
    )
    module.peft_config, module.active_adapters = dict.fromkeys(adapters), ["fraud"]
    model, wrapper = write_model({saved_name: torch.ones(1, 2)}), nn.ModuleDict({"module": module})
    for target in (module, wrapper):
        model.load_into(target)
        loaded = [name for name in adapters if module.lora_A[name].weight.tolist() == [[1, 1]]]
        assert loaded == ["fraud"]
        module.lora_A.fraud.weight.data += 1
        for weights in (target, target.state_dict()):
            np.testing.assert_equal(encode_submission(model, weights), {saved_name: [[2, 2]]})


def test_a_module_does_not_keep_statistics_that_have_diverged(write_model):
    model, module = write_model(nn.BatchNorm1d(2)), nn.BatchNorm1d(2)
    model.load_into(module, keep_statistics=True)
    module(torch.full((4, 2), torch.nan))
    model.load_into(module, keep_statistics=True)
    assert module.running_var.tolist() == [1, 1] and module.num_batches_tracked == 1


@pytest.mark.parametrize(("dtype", "name"), [(torch.bfloat16, "BF16"), (torch.float16, "F16")])
def test_widened_weights_are_submitted_in_the_dtype_of_their_training(write_model, dtype, name):
    values = torch.cat([torch.randn(1000), 1 + torch.arange(4096) / 4096])
    np.testing.assert_array_equal(round_array(values.numpy(), name), values.to(dtype).float())
    model = write_model({"narrow": values, "wide": values + 1, "scalar": values[0]})
    weights = {"narrow": values.to(dtype).double(), "wide": values, "scalar": torch.tensor(8.0)}
    assert [tensor[1] for tensor in model._encode_trained(weights)] == [name, "F32", name]
    np.testing.assert_array_equal(encode_submission(model, weights)["narrow"], weights["narrow"])
    # Values that fit 16 bits, but show no rounding of the model, are taken as they are.
    weights["narrow"] = torch.full_like(values, 8)
    assert {tensor[1] for tensor in model._encode_trained(weights)} == {"F32"}


def run_rank(rank, directory):
    """One of two processes under FSDP2. The last layer has one row, so one shard is empty."""
    from torch.distributed.fsdp import fully_shard

    def create_layers(seed):
        torch.manual_seed(seed)
        return nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3), nn.Linear(3, 1))

    store = torch.distributed.FileStore(str(directory / "store"), 2)
    torch.distributed.init_process_group("gloo", store=store, rank=rank, world_size=2)
    initial, network, path = create_layers(0), create_layers(1), directory / str(rank)
    fully_shard(network)
    model = proofgate.write_initial_model(path, initial)
    model.load_into(network)
    assert proofgate.write_initial_model(path, network) == model
    for module in (initial, network):
        module(torch.ones(2, 3)).sum().backward()
        torch.optim.SGD(module.parameters(), 0.1).step()
    for weights in (network, network.state_dict()):
        submitted = encode_submission(model, weights)
        for name, expected in initial.state_dict().items():
            np.testing.assert_allclose(submitted[name], expected, atol=1e-6)
    with pytest.raises(proofgate.InvalidTensorError, match="ranks .* load different models"):
        proofgate.write_initial_model(path, create_layers(rank)).load_into(network)
    torch.distributed.destroy_process_group()


def test_two_ranks_load_and_submit_a_sharded_module(tmp_path):
    command = ["timeout", "120", sys.executable, __file__, tmp_path]
    ranks = [subprocess.Popen([*command, rank]) for rank in "01"]
    assert [rank.wait() for rank in ranks] == [0, 0]


if __name__ == "__main__":
    run_rank(int(sys.argv[2]), Path(sys.argv[1]))
