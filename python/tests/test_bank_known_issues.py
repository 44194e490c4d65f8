"""Open bugs of what a bank sends. Each test states the behavior that a fix would give."""

from functools import partial

import keras
import numpy as np
import proofgate
import pytest
import torch
from torch import nn

pytestmark = [
    pytest.mark.xfail(strict=True, raises=(AssertionError, pytest.fail.Exception)),
    pytest.mark.filterwarnings("ignore::DeprecationWarning"),
]


@pytest.fixture
def write_model(tmp_path):
    return partial(proofgate.write_initial_model, tmp_path / "model")


@pytest.mark.parametrize("convert", [np.ravel, lambda table: 2 * table], ids=["vector", "scaled"])
def test_known_issue_every_copy_of_a_local_table_is_refused(write_model, convert):
    table, other, change = np.random.default_rng(0).normal(size=(3, 8, 4)).astype("f4")
    weights = {"customers": table, "decoder": convert(other)}
    model = write_model(weights, roles={"customers": "local"})
    with pytest.raises(proofgate.InvalidTensorError):
        model._encode_trained({"customers": table + change, "decoder": convert(table + change)})


def test_known_issue_a_table_under_another_name_needs_a_role(write_model):
    with pytest.raises(proofgate.InvalidTensorError):
        write_model(nn.ModuleDict({"customers": nn.Embedding(8, 4)}).state_dict())


def test_known_issue_swapped_keras_layers_in_a_list_are_refused(write_model):
    def create_network(order):
        inputs = {name: keras.Input((2,), name=name) for name in ("payer", "payee")}
        towers = [keras.layers.Dense(4)(inputs[name]) for name in order]
        return keras.Model(list(inputs.values()), keras.layers.Add()(towers))

    model = write_model(create_network(["payer", "payee"]))
    swapped = create_network(["payee", "payer"])
    with pytest.raises(proofgate.InvalidTensorError):
        swapped.set_weights(list(model.values()))
        model._encode_trained([array + 0.1 for array in swapped.get_weights()])


def test_known_issue_a_widened_scalar_submits_no_rounding_error(write_model):
    model = write_model({"weight": torch.randn(8), "bias": torch.tensor([0.1])})
    bias = (torch.tensor(model["bias"]).bfloat16() + 2**-10).float().numpy()
    tensors = model._encode_trained({"weight": model["weight"] + 0.01, "bias": bias})
    assert {name: dtype for name, dtype, *_ in tensors}["bias"] == "BF16"
