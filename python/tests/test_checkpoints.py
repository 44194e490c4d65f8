"""A checkpoint of Transformers as the initial model. These tests need no cluster."""

import fnmatch

import numpy as np
import proofgate
import pytest
import safetensors.torch
import torch
import transformers
from proofgate._tensors import decode_tensor

SIZES = {"hidden_size": 16, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 32}
EXPERTS = {"num_key_value_heads": 2, "num_local_experts": 2, "num_experts_per_tok": 2}
TOKENS = torch.arange(8).reshape(1, 8)
TRANSLATION = {"encoder_layers": 1, "decoder_layers": 1, "encoder_ffn_dim": 8, "decoder_ffn_dim": 8}
TRANSLATION |= {"decoder_attention_heads": 2, "pad_token_id": 0, "decoder_start_token_id": 0}


def save_checkpoint(module, directory):
    module.save_pretrained(directory)
    return safetensors.torch.load_file(directory / "model.safetensors")


@pytest.mark.parametrize(
    ("class_name", "options", "inputs"),
    [
        ("GPTNeoXForCausalLM", {}, {"input_ids": TOKENS}),
        ("MixtralForCausalLM", EXPERTS, {"input_ids": TOKENS}),
        ("Qwen3MoeForCausalLM", EXPERTS | {"moe_intermediate_size": 8}, {"input_ids": TOKENS}),
        ("MarianMTModel", TRANSLATION, {"input_ids": TOKENS, "decoder_input_ids": TOKENS}),
        (
            "ViTForImageClassification",
            {"image_size": 16},
            {"pixel_values": torch.ones(1, 3, 16, 16)},
        ),
    ],
)
def test_a_checkpoint_is_loaded_and_submitted_in_its_saved_form(
    tmp_path, class_name, options, inputs
):
    module_class = getattr(transformers, class_name)
    config = module_class.config_class(num_hidden_layers=1, **SIZES, **options)
    initial, network = module_class(config).eval(), module_class(config).eval()
    model = proofgate.write_initial_model(tmp_path / "model", save_checkpoint(initial, tmp_path))
    model.load_into(wrapper := torch.nn.DataParallel(network))
    assert network(**inputs).logits.equal(initial(**inputs).logits)

    for parameter in network.parameters():
        parameter.data += torch.randn_like(parameter)
    expected = {name: tensor.numpy() for name, tensor in save_checkpoint(network, tmp_path).items()}
    for weights in (wrapper, network.state_dict()):
        tensors = model._encode_trained(weights)
        np.testing.assert_equal({tensor[0]: decode_tensor(*tensor) for tensor in tensors}, expected)


@pytest.mark.parametrize(
    ("class_name", "options", "pattern"),
    [
        ("GPTNeoXForCausalLM", {}, "lm_head.*"),
        ("MixtralForCausalLM", EXPERTS, "*.mlp.gate.*"),
        ("MixtralForCausalLM", EXPERTS, "*.gate_up_proj"),
    ],
)
@pytest.mark.parametrize("wrap", [lambda module: module, torch.nn.DataParallel])
def test_skip_applies_to_the_names_in_the_module(tmp_path, class_name, options, pattern, wrap):
    module_class = getattr(transformers, class_name)
    config = module_class.config_class(num_hidden_layers=1, **SIZES, **options)
    initial, network = module_class(config), module_class(config)
    model = proofgate.write_initial_model(tmp_path / "model", save_checkpoint(initial, tmp_path))
    state = network.state_dict()
    own_state = {name: state[name].clone() for name in fnmatch.filter(state, pattern)}
    assert own_state
    model.load_into(wrapper := wrap(network), skip=pattern)
    torch.testing.assert_close(state, initial.state_dict() | own_state, rtol=0, atol=0)

    for name, *tensor in model._encode_trained(wrapper):
        np.testing.assert_array_equal(decode_tensor(name, *tensor), model[name])
