"""Weights that were trained in 16 bits and then widened. These tests need no cluster."""

from functools import partial

import numpy as np
import proofgate
import pytest
import torch
from proofgate._tensors import decode_tensor
from torch import nn


@pytest.fixture
def write_model(tmp_path):
    return partial(proofgate.write_initial_model, tmp_path / "model")


def test_a_module_that_changes_every_16_bit_value_submits_no_rounding_error(write_model):
    model, network = write_model(nn.Linear(2, 2)), nn.Linear(2, 2).bfloat16()
    model.load_into(network)
    weights = {name: (tensor + 1).float() for name, tensor in network.state_dict().items()}
    assert {tensor[1] for tensor in model._encode_trained(weights)} == {"BF16"}


@pytest.mark.parametrize(("dtype", "expected"), [(torch.bfloat16, "BF16"), (torch.half, "F16")])
def test_a_16_bit_flower_client_that_changes_every_value_is_recognized(
    write_model, dtype, expected
):
    model = write_model(nn.Linear(8, 8))
    arrays = {name: (torch.tensor(model[name]).to(dtype) + 1).float().numpy() for name in model}
    assert {tensor[1] for tensor in model._encode_trained(arrays)} == {expected}


@pytest.mark.parametrize("values", [np.full(64, 1.5), np.arange(128, 192), np.arange(64) / 8])
def test_constants_that_fit_16_bits_are_submitted_as_they_are(write_model, values):
    model = write_model({"weight": np.full(64, 0.3, "f4")})
    assert model._encode_trained({"weight": values.astype("f4")})[0][1] == "F32"


def test_three_values_that_fit_16_bits_need_their_dtype(write_model):
    model = write_model({"weight": np.array([0.1, 0.2, 0.3], "f4")})
    weights = {"weight": (torch.tensor(model["weight"]).bfloat16() + 1).float().numpy()}
    with pytest.raises(proofgate.InvalidTensorError, match='"weight".*pass training_dtype'):
        model._encode_trained(weights)
    for dtype, expected in [(torch.bfloat16, "BF16"), ("float32", "F32"), (np.float16, "F16")]:
        assert model._encode_trained(weights, dtype)[0][1] == expected


@pytest.mark.parametrize("dtypes", [[torch.bfloat16, torch.half], [torch.half, torch.bfloat16]])
@pytest.mark.parametrize("change", [0, 1])
def test_a_list_may_mix_layers_of_both_16_bit_dtypes(write_model, dtypes, change):
    torch.manual_seed(0)
    model = write_model(network := nn.Sequential(nn.Linear(16, 16), nn.Linear(16, 8)))
    for layer, dtype in zip(network, dtypes, strict=True):
        layer.to(dtype)
    arrays = [(it + change).float().numpy() for it in network.state_dict().values()]
    expected = ["F16" if it.dtype == torch.half else "BF16" for it in network.parameters()]
    assert [tensor[1] for tensor in model._encode_trained(arrays)] == expected


def test_a_scalar_that_fits_16_bits_by_chance_is_accepted_beside_wider_changes(write_model):
    model = write_model({"weight": np.full(8, 0.3, "f4"), "bias": np.array([0.1], "f4")})
    weights = {"weight": model["weight"], "bias": np.array([0.2004], "f2").astype("f4")}
    with pytest.raises(proofgate.InvalidTensorError, match='"bias".*pass training_dtype'):
        model._encode_trained(weights)
    weights["weight"] = weights["weight"] + np.float32(0.01)
    assert {tensor[1] for tensor in model._encode_trained(weights)} == {"F32"}


def compute_submitted_change(model, weights):
    tensors = model._encode_trained(weights)
    return np.concatenate([(decode_tensor(*it) - model[it[0]]).ravel() for it in tensors])


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.half])
@pytest.mark.parametrize(("width", "offset"), [(2, 1e-5), (32, 1e-5), (32, 0.1)])
@pytest.mark.parametrize("form", ["module", "state", "master weights", "exact master weights"])
def test_a_module_that_is_widened_after_its_load_submits_no_rounding_error(
    write_model, dtype, width, offset, form
):
    model, network = write_model(nn.Linear(width, width)), nn.Linear(width, width).to(dtype)
    model.load_into(network)
    masters = {name: it.float() + offset for name, it in network.state_dict().items()}
    forms = {"master weights": masters, "module": network.float(), "state": network.state_dict()}
    forms["exact master weights"] = {name: model[name] + np.float32(offset) for name in model}
    for parameter in network.parameters():
        parameter.data += offset
    np.testing.assert_allclose(compute_submitted_change(model, forms[form]), offset, atol=1e-7)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.half, torch.float32])
def test_arrays_that_were_rounded_and_widened_before_training_are_recognized(write_model, dtype):
    model, change = write_model({"weight": torch.randn(256)}), 1e-4 * torch.randn(256)
    weights = {"weight": torch.tensor(model["weight"]).to(dtype).float() + change}
    np.testing.assert_allclose(compute_submitted_change(model, weights), change, atol=3e-7)
