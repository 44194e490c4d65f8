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


def compute_submitted_change(model, weights, training_dtype=None):
    tensors = model._encode_trained(weights, training_dtype)
    return np.concatenate([(decode_tensor(*it) - model[it[0]]).ravel() for it in tensors])


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.half])
@pytest.mark.parametrize("form", ["module", "state", "copy", "master weights"])
def test_a_module_that_is_widened_after_its_load_submits_no_rounding_error(
    write_model, dtype, form
):
    model, network = write_model(nn.Linear(8, 8)), nn.Linear(8, 8).to(dtype)
    model.load_into(network)
    weights = {name: it.float() + 1e-5 for name, it in network.state_dict().items()}
    if form == "master weights":
        proofgate._provenance._exported_hashes.discard(model.hash)
    else:
        network.float().load_state_dict(weights)
        weights = {"module": network, "state": network.state_dict(), "copy": weights}[form]
    np.testing.assert_allclose(compute_submitted_change(model, weights), 1e-5, atol=1e-7)


@pytest.mark.parametrize("start_dtype", [torch.bfloat16, torch.float32])
def test_master_weights_need_their_start_if_the_exact_arrays_were_read(write_model, start_dtype):
    model, network = write_model(nn.Linear(8, 8)), nn.Linear(8, 8).bfloat16()
    model.load_into(network)
    weights = {name: torch.tensor(it).to(start_dtype).float() + 1e-5 for name, it in model.items()}
    with pytest.raises(proofgate.InvalidTensorError, match="or from the exact model"):
        model._encode_trained(weights)
    change = compute_submitted_change(model, weights, start_dtype)
    np.testing.assert_allclose(change, 1e-5, atol=1e-7)
    assert len(model._encode_trained({name: it + 0.5 for name, it in weights.items()})) == 2


def test_float32_training_back_to_a_16_bit_checkpoint_is_submitted_as_it_is(write_model):
    checkpoint, step = torch.randn(256).bfloat16().float(), 1e-5 * torch.randn(256)
    model = write_model({"weight": checkpoint + step})
    change = compute_submitted_change(model, {"weight": checkpoint + 0.1 * step})
    np.testing.assert_allclose(change, -0.9 * step, atol=3e-7)


@pytest.mark.xfail(strict=True, reason="without a load, nothing shows that the start was rounded")
def test_known_issue_arrays_that_were_rounded_and_widened_before_training(write_model):
    model = write_model({"weight": torch.randn(256)})
    weights = {"weight": torch.tensor(model["weight"]).bfloat16().float() + 1e-4}
    np.testing.assert_allclose(compute_submitted_change(model, weights), 1e-4, atol=3e-7)
