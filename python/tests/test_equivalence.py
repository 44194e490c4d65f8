"""After `load_into` a module computes what the model does, and `submit` sends what it has trained.

These tests need no cluster.
"""

import copy
import gc
import io
import itertools
import weakref
from collections import namedtuple
from types import SimpleNamespace

import accelerate
import numpy as np
import peft
import proofgate
import pytest
import torch
from proofgate._kept import Origin
from proofgate._tensors import decode_tensor
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

ROWS = torch.linspace(-2, 2, 64).reshape(8, 8)


@pytest.fixture
def write_model(tmp_path):
    return lambda *arguments: proofgate.write_initial_model(tmp_path / "model", *arguments)


def encode_submission(model, weights):
    return {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(weights)}


Scaler = namedtuple("Scaler", "offset factor")


class ScaledLinear(nn.Linear):
    """Keeps a fitted scaler in its extra state."""

    def __init__(self):
        super().__init__(8, 8)
        self.state = {"scaler": Scaler(torch.randn(8), torch.rand(()).item()), "version": 1}

    def get_extra_state(self):
        return self.state

    def set_extra_state(self, state):
        self.state = state

    def forward(self, rows):
        return super().forward((rows - self.state["scaler"].offset) * self.state["scaler"].factor)


def create_network(kind):
    """Return a new random network with a frozen `base`, a trained `body` and a `head`."""
    network = nn.Sequential()
    network.base = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8)).requires_grad_(False)
    network.body = nn.Sequential(
        ScaledLinear() if kind == "extra_state" else nn.Linear(8, 8),
        nn.BatchNorm1d(8),
        nn.Linear(8, 8),
    )
    network.head = nn.Linear(8, 2)
    if kind == "tied":
        network.body[2].weight = network.body[0].weight
    network(3 * torch.randn(16, 8))
    if kind == "script":
        torch.jit.save(torch.jit.script(network), file := io.BytesIO())
        network = torch.jit.load(io.BytesIO(file.getvalue()))
    if kind == "lora":
        options = {"target_modules": ["body.0", "body.2"], "modules_to_save": ["head"]}
        config = peft.LoraConfig(r=2, init_lora_weights=False, **options)
        network = peft.get_peft_model(network, config)
    return network.eval()


WRAPPERS = {
    "none": lambda network: network,
    "compile": lambda network: torch.compile(network, backend="eager"),
    "parallel": nn.DataParallel,
}
FORMS = {
    "module": lambda network, wrapper: wrapper,
    "inner_module": lambda network, wrapper: network,
    "state": lambda network, wrapper: wrapper.state_dict(),
    "copy": lambda network, wrapper: copy.deepcopy(network.state_dict()),
}


@pytest.mark.parametrize("kind", ["plain", "tied", "extra_state", "script", "lora"])
@pytest.mark.parametrize("wrapper_name", WRAPPERS)
def test_a_module_computes_the_model_and_submits_its_training(write_model, kind, wrapper_name):
    if kind == "script" and wrapper_name == "compile":
        wrapper_name = "none"  # PyTorch compiles no script module.
    network = create_network(kind)
    wrapper = WRAPPERS[wrapper_name](network)
    # One module meets a new model in each iteration, as after `operator load-model`.
    for form, skip, has_reference in itertools.product(FORMS, ([], ["*head.*"]), (False, True)):
        initial = create_network(kind)
        model = write_model(initial, ["*base.?.*"])
        own_head = copy.deepcopy(network.head.state_dict())
        model.load_into(wrapper, skip=skip)
        if has_reference:
            reference = create_network(kind).requires_grad_(False) if kind != "script" else None
            if kind == "plain":
                accelerate.cpu_offload(reference.body[0], "cpu")
            if reference is not None:
                model.load_into(reference)
                assert reference(ROWS).equal(initial(ROWS))
        if skip:
            torch.testing.assert_close(network.head.state_dict(), own_head, rtol=0, atol=0)
            initial.head.load_state_dict(own_head)
        assert network(ROWS).equal(initial(ROWS))

        expected = {name: model[name] for name in model if model.is_trained(name)}
        for name, parameter in network.named_parameters(remove_duplicate=False):
            assert model.is_trained(name) == parameter.requires_grad
        for parameter in filter(lambda each: each.requires_grad, network.parameters()):
            parameter.data += torch.randn_like(parameter)
        for name, parameter in network.named_parameters(remove_duplicate=False):
            if name in expected and not (skip and "head." in name):
                expected[name] = parameter.detach().numpy()
        submitted = encode_submission(model, FORMS[form](network, wrapper))
        np.testing.assert_equal({name: submitted[name] for name in expected}, expected)


def test_a_private_head_of_another_shape_is_not_submitted(write_model):
    model, network = write_model(create_network("plain")), create_network("plain")
    network.head = nn.Linear(8, 3)
    model.load_into(network, skip="head.*")
    model["head.bias"][:] = 7
    # The same model, as `fetch_model` or `await_end` returns it.
    for each in (model, proofgate.Model(model._native)):
        submitted = encode_submission(each, network.state_dict())
        np.testing.assert_equal(submitted["head.bias"], proofgate.Model(model._native)["head.bias"])


def test_weights_that_may_be_of_either_of_two_modules_are_refused(write_model):
    model, personal, shared = (create_network("plain") for _ in range(3))
    model = write_model(model)
    model.load_into(personal, skip="head.*")
    model.load_into(shared)
    shared.head.bias.data += 1
    for network, expected in [(personal, model["head.bias"]), (shared, shared.head.bias.data)]:
        for weights in (network, network.state_dict()):
            np.testing.assert_array_equal(encode_submission(model, weights)["head.bias"], expected)
    with pytest.raises(proofgate.InvalidTensorError, match='"head.bias".*pass the module itself'):
        encode_submission(model, copy.deepcopy(shared.state_dict()))


def test_what_a_frozen_reference_skips_is_not_taken_from_another_module(write_model):
    model, network, reference = (create_network("plain") for _ in range(3))
    model = write_model(model)
    model.load_into(reference.requires_grad_(False), skip="head.*")
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model, network)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_head_loaded", [False, True])
def test_a_module_submits_what_its_submodules_have_loaded(write_model, form, is_head_loaded):
    initial, network = (create_network("plain") for _ in range(2))
    del initial.base, network.base
    model = write_model(initial)
    model.load_into(network.body, skip="head.*")
    if is_head_loaded:
        model.load_into(network.head, skip="body.*")
    for parameter in network.parameters():
        parameter.data += 1
    weights = FORMS[form](network, network)
    if form == "copy" and not is_head_loaded:
        # It may as well be a trained copy of the model, beside a loaded encoder.
        with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
            encode_submission(model, weights)
        return
    submitted = encode_submission(model, weights)
    np.testing.assert_equal(submitted["body.0.bias"], model["body.0.bias"] + 1)
    np.testing.assert_equal(submitted["head.bias"], model["head.bias"] + is_head_loaded)


def test_a_copy_of_a_partly_loaded_module_or_of_another_is_refused(write_model):
    initial, network = (create_network("plain") for _ in range(2))
    del initial.base, network.base
    model = write_model(initial)
    model.load_into(network.body, skip="head.*")
    model.load_into(initial)
    np.testing.assert_equal(encode_submission(model, network)["head.bias"], model["head.bias"])
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model, copy.deepcopy(network))


def create_variables(value):
    return {"params": {key: {"kernel": np.full((2, 2), value, "f4")} for key in ("body", "head")}}


def test_a_tree_with_a_private_head_is_submitted_beside_a_second_tree(write_model):
    model, personal = write_model(create_variables(1)), create_variables(5)
    model.load_into(personal, skip="*.head.*")
    model.load_into(shared := create_variables(0))
    for tree, expected in [(personal, 1), (shared, 6)]:
        tree.update(create_variables(6))
        submitted = encode_submission(model, tree)
        assert submitted["params.body.kernel"][0, 0] == 6
        assert submitted["params.head.kernel"][0, 0] == expected
    with pytest.raises(proofgate.InvalidTensorError, match=r"variables.update\(trained\)"):
        encode_submission(model, create_variables(6))


@pytest.mark.parametrize("receiver", ["module", "freed module", "tree", "encoder"])
def test_a_copy_is_refused_after_a_skip_through_another_model_object(write_model, receiver):
    network = create_network("plain")
    native, state = write_model(network)._native, copy.deepcopy(network.state_dict())

    def create_model(bank_key):
        return proofgate.Model(native, Origin(SimpleNamespace(get_key=lambda: bank_key), 1))

    encoder = {name: tensor for name, tensor in state.items() if not name.startswith("head")}
    targets = {"module": network, "freed module": copy.deepcopy(network)}
    targets |= {"tree": state, "encoder": encoder}
    create_model(receiver).load_into(targets.pop(receiver), skip="head.*")
    gc.collect()
    trained = copy.deepcopy(state) | {"head.bias": torch.full((2,), 7.0)}
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model := create_model(receiver), trained)
    assert encode_submission(create_model("another bank"), trained)["head.bias"][0] == 7
    model["head.bias"][:] = 8
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model, model)
    # The load through the round's model shows what the weights are.
    model.load_into(trained, skip="head.*")
    submitted = encode_submission(model, copy.deepcopy(trained))
    np.testing.assert_array_equal(submitted["head.bias"], state["head.bias"])


def test_a_copy_is_refused_after_a_skip_under_other_names(write_model):
    model = write_model(create_variables(1))
    model.load_into(reference := create_variables(0))
    model.load_into(parameters := create_variables(5)["params"], skip="*head.*")
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "params.head.kernel"'):
        encode_submission(model, {"params": copy.deepcopy(parameters)})
    assert encode_submission(model, reference)["params.head.kernel"][0, 0] == 1


@pytest.mark.parametrize("form", ["module", "state"])
@pytest.mark.parametrize("receiver", ["submodule", "wrapper", "larger wrapper", "state"])
def test_a_loaded_module_is_refused_after_a_skip_for_its_tensors(write_model, receiver, form):
    initial, network = (create_network("plain") for _ in range(2))
    del initial.base, network.base
    model, weights = write_model(initial), FORMS[form](network, network)
    model.load_into(network)
    targets = {"submodule": network.body, "state": network.state_dict()}
    targets["wrapper"] = nn.DataParallel(network)
    targets["larger wrapper"] = nn.ModuleDict({"module": network, "own": nn.Linear(2, 2)})
    model.load_into(targets.pop(receiver), skip=["head.*", "own.*"])
    gc.collect()
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model, weights)
    model.load_into(network, skip="head.*")
    network.head.bias.data.fill_(7)
    np.testing.assert_equal(encode_submission(model, network)["head.bias"], model["head.bias"])
    model.load_into(network)
    network.head.bias.data.fill_(7)
    assert encode_submission(model, network)["head.bias"][0] == 7


def test_a_module_is_refused_after_its_wrapper_has_loaded_what_it_skipped(write_model):
    model, network = write_model(create_network("plain")), create_network("plain")
    network.__dict__["buffers"] = []  # A module's own attribute can hide this method.
    model.load_into(network, skip="head.*")
    model.load_into(nn.DataParallel(network))
    with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
        encode_submission(model, network)


def test_a_list_is_submitted_if_only_the_name_of_its_frozen_head_differs(write_model):
    initial, network = (
        nn.ModuleDict({"body": nn.Linear(2, 2), name: nn.Linear(2, 1)}) for name in ("head", "own")
    )
    model = write_model(initial, "head.*")
    model.load_into(network, skip=["head.*", "own.*"])
    submitted = encode_submission(model, [each + 1 for each in network.state_dict().values()])
    np.testing.assert_equal(submitted["body.bias"], model["body.bias"] + 1)


@pytest.mark.parametrize("is_module", [False, True])
def test_a_skip_counts_in_its_round_and_not_after_an_abort(write_model, is_module):
    network, bank = create_network("plain"), SimpleNamespace(get_key=lambda: f"bank {is_module}")
    native, target = write_model(network)._native, network if is_module else network.state_dict()
    first, second = (proofgate.Model(native, Origin(bank, number, object())) for number in (0, 1))
    trained = copy.deepcopy(network.state_dict()) | {"head.bias": torch.full((2,), 7.0)}
    first.load_into(target, skip="head.*")
    first.load_into(target)
    for model in (first, second):
        with pytest.raises(proofgate.InvalidTensorError, match='has skipped "head.bias"'):
            encode_submission(model, trained)
    second.load_into(target)
    assert encode_submission(second, trained)["head.bias"][0] == 7


def test_changed_arrays_are_not_loaded(write_model):
    initial, network = nn.Linear(2, 2), nn.Linear(2, 2)
    model = write_model(initial)
    model["bias"][:] = 7
    model.load_into(network.state_dict())
    assert network.bias.equal(initial.bias)


def create_stack(layer_count, has_bias=True):
    layers = [nn.Linear(2, 2, has_bias).requires_grad_(False) for _ in range(layer_count)]
    return nn.ModuleDict({"base": nn.Sequential(*layers), "head": nn.Linear(2, 1)})


@pytest.mark.parametrize("has_adapter", [False, True])
@pytest.mark.parametrize(
    ("options", "message"),
    [
        ((1,), 'only the model has "[a-z_.]*base.1.bias'),
        ((3,), 'only the module has "[a-z_.]*base.2.bias'),
        ((2, False), 'only the model has "[a-z_.]*base.0.bias'),
    ],
)
def test_a_module_with_other_frozen_layers_is_refused(write_model, options, message, has_adapter):
    modules = [create_stack(2), create_stack(*options)]
    if has_adapter:
        config = peft.LoraConfig(r=1, target_modules=["head"])
        modules = [peft.get_peft_model(module, config) for module in modules]
    with pytest.raises(proofgate.InvalidTensorError, match=message):
        write_model(modules[0]).load_into(modules[1])


def test_a_module_without_the_running_statistics_is_refused(write_model):
    model = write_model(nn.BatchNorm1d(2))
    with pytest.raises(proofgate.InvalidTensorError, match='only the model has "running_mean'):
        model.load_into(nn.BatchNorm1d(2, track_running_stats=False))


def test_a_module_with_other_ties_is_refused(write_model):
    tied, untied = create_network("tied"), create_network("plain")
    with pytest.raises(proofgate.InvalidTensorError, match='module ties tensor "body.2.weight"'):
        write_model(untied).load_into(tied)
    with pytest.raises(proofgate.InvalidTensorError, match='model ties tensor "body.2.weight"'):
        write_model(tied).load_into(untied)


def test_extra_state_that_cannot_be_stored_is_refused(write_model):
    model, layer = write_model(ScaledLinear()), ScaledLinear()
    layer.state["encoder"] = object()
    for call in (write_model, model.load_into):
        with pytest.raises(proofgate.InvalidTensorError, match='"_extra_state.encoder"'):
            call(layer)
    model.load_into(layer, skip="*.encoder")
    assert "_extra_state.scaler.0" in encode_submission(model, layer)


@pytest.mark.parametrize("adapter_name", ["default", "fraud"])
@pytest.mark.parametrize(
    "create_config",
    [
        lambda **options: peft.LoraConfig(r=2, init_lora_weights=False, **options),
        lambda **options: peft.LoraConfig(r=2, init_lora_weights=False, use_dora=True, **options),
        lambda **options: peft.LoHaConfig(r=2, init_weights=False, **options),
    ],
)
def test_an_adapter_is_loaded_onto_the_own_base(write_model, create_config, adapter_name):
    base = create_network("plain")
    initial, network = (
        peft.get_peft_model(copy.deepcopy(base), create_config(target_modules=["body.0"]), name)
        for name in ("operator", adapter_name)
    )
    adapter = peft.get_peft_model_state_dict(initial, adapter_name="operator")
    for weights in (adapter, initial):
        model = write_model(weights)
        for parameter in filter(lambda each: each.requires_grad, network.parameters()):
            parameter.data += 1
        model.load_into(network)
        assert network.eval()(ROWS).equal(initial.eval()(ROWS))
        submitted = encode_submission(model, network)
        for name in filter(model.is_trained, model):
            np.testing.assert_array_equal(submitted[name], model[name])


@pytest.mark.parametrize("bias", ["all", "lora_only"])
@pytest.mark.parametrize("saved_modules", [None, ["head"], ["body"]])
@pytest.mark.parametrize("is_from_file", [False, True])
def test_an_adapter_with_trained_biases_is_loaded(write_model, bias, saved_modules, is_from_file):
    base = create_network("plain")
    options = {"target_modules": ["base.0"], "bias": bias, "modules_to_save": saved_modules}
    initial, network, reference = (
        peft.get_peft_model(copy.deepcopy(base), peft.LoraConfig(r=2, **options)).eval()
        for _ in range(3)
    )

    def train_and_read_adapter(module):
        for parameter in filter(lambda each: each.requires_grad, module.parameters()):
            parameter.data += torch.randn_like(parameter)
        adapter = peft.get_peft_model_state_dict(module)
        return {name: each.clone() for name, each in adapter.items()} if is_from_file else adapter

    model = write_model(train_and_read_adapter(initial))
    for module in (network, reference.requires_grad_(False)):
        model.load_into(module)
        assert module(ROWS).equal(initial(ROWS))
    expected = train_and_read_adapter(network)
    submitted = encode_submission(model, network)
    for name in filter(model.is_trained, model):
        if is_from_file or ".modules_to_save." not in name:
            np.testing.assert_array_equal(submitted[name], expected[name])


def test_a_list_with_a_layer_normalization_without_an_offset_is_accepted(write_model):
    network = nn.Sequential(nn.Linear(2, 4), nn.LayerNorm(4, bias=False), nn.Linear(4, 1))
    model = write_model([tensor.numpy() for tensor in network.state_dict().values()])
    assert all(map(model.is_trained, model))


@pytest.mark.parametrize("skip", ["haed.*", "head", ["haed.*", "own.*"]])
def test_a_skip_that_matches_nothing_is_refused(write_model, skip):
    model, tree = write_model(create_variables(1)["params"]), create_variables(5)["params"]
    with pytest.raises(proofgate.InvalidTensorError, match='no whole name .* "head.kernel"'):
        model.load_into(tree, skip=skip)
    assert tree["head"]["kernel"][0, 0] == 5


def test_a_pattern_without_a_match_beside_others_gets_one_warning(write_model, caplog):
    model = write_model(create_variables(1))
    for _ in range(2):
        model.load_into(create_variables(5), skip=["*.head.*", "misspelt.*"])
    assert ['"misspelt.*"' in message for message in caplog.messages] == [True]


def test_repeated_loads_retain_no_earlier_dict_or_record(write_model):
    model, network = write_model(create_network("plain")), create_network("plain")
    model.load_into(network)
    model.load_into(first := copy.deepcopy(network.state_dict()), skip="head.*")
    references = []
    for _ in range(5):
        model.load_into(state := network.state_dict(), skip="head.*")
        references.append(weakref.ref(state))
    assert [reference() for reference in references[:-1]] == [None] * 4
    assert len(model._loads[id(network), frozenset()].later_loads) == 1
    assert "head.bias" in encode_submission(model, first)


def create_tree(value):
    statistics = {"mean": np.full(2, value, "f4"), "var": np.full(2, value, "f4")}
    return {"params": {"scale": np.ones(2)}, "batch_stats": statistics, "count": np.array(0)}


@pytest.mark.parametrize("keep_statistics", [False, True])
def test_a_tree_gets_the_statistics_first_and_then_keeps_what_a_module_does(
    write_model, keep_statistics
):
    model = write_model(create_tree(5 + keep_statistics))
    for _ in range(2):
        tree = create_tree(1)
        model.load_into(tree, keep_statistics=keep_statistics)
        np.testing.assert_equal(tree, create_tree(5 + keep_statistics))
        trained = create_tree(9) | {"count": np.array(3)}
        model.load_into(trained, keep_statistics=keep_statistics)
        assert trained["batch_stats"]["mean"][0] == (9 if keep_statistics else 5)
        assert trained["count"] == 3


@pytest.mark.parametrize("scope", ["batch_stats", "norm"])
@pytest.mark.parametrize("keep_statistics", [False, True])
def test_a_tree_keeps_its_excluded_statistics(tmp_path, scope, keep_statistics):
    def create_scoped_tree(value):
        layer = create_tree(value)["batch_stats"]
        parameters = {"scale": np.ones_like(layer["mean"])} if scope == "norm" else {}
        return {"kernel": np.ones((2, 2), "f4"), scope: layer | parameters}

    def load_tree(value):
        model.load_into(tree := create_scoped_tree(value), keep_statistics=keep_statistics)
        return tree[scope]["mean"][0]

    initial = create_scoped_tree(5 + keep_statistics)
    model = proofgate.write_initial_model(tmp_path / "model", initial, ["*.mean", "*.var"])
    published = 5 + keep_statistics
    # The first dict can have any values. Those of 0 or 1 belong to a new one.
    assert list(map(load_tree, [3, 9, 3, 0, 1, 9])) == [published, 9, *[published] * 3, 9]


def test_a_frozen_scaler_in_a_tree_is_loaded_every_time(write_model):
    def create_scaled_tree(value):
        return {"kernel": np.ones((2, 2), "f4"), "scaler": create_tree(value)["batch_stats"]}

    model = write_model(create_scaled_tree(5), "scaler.*")
    for value in (5, 9):
        model.load_into(tree := create_scaled_tree(value))
        assert tree["scaler"]["mean"][0] == 5


@pytest.mark.parametrize("has_bias", [False, True])
@pytest.mark.parametrize("dtype", ["f2", "f4", "f8"])
def test_changed_statistics_without_a_scale_are_refused_unless_skipped(
    write_model, has_bias, dtype
):
    def create_layer_tree(value, dtype):
        layer = {"mean": np.full(2, value, dtype), "var": np.full(2, value + 1, dtype)}
        bias = {"bias": np.zeros(2, "f4")} if has_bias else {}
        return {"kernel": np.ones((2, 2), "f4"), "norm": layer | bias}

    initial = create_layer_tree(0.1 * has_bias, "f4")
    model = write_model(initial, ["*.mean", "*.var"])
    model.load_into(tree := create_layer_tree(1, dtype))
    widened = tree | {"norm": {key: array.astype("f8") for key, array in tree["norm"].items()}}
    assert len(model._encode_trained(widened)) == 1 + has_bias
    tree.update(trained := create_layer_tree(50, dtype))
    for weights in (tree, trained):
        with pytest.raises(proofgate.InvalidTensorError, match="norm.mean.*frozen.*skip"):
            model._encode_trained(weights)
    model.load_into(tree, skip=["*.mean", "*.var"])
    assert tree["norm"]["mean"][0] == 50
    for weights in (tree, trained):
        assert len(model._encode_trained(weights)) == 1 + has_bias


@pytest.mark.parametrize(
    "names",
    [
        ("scaler.mean", "scaler.var"),
        ("a.mean", "a.std"),
        ("a.mean", "b.var"),
        ("params.a.mean", "params.a.var"),
        ("mean", "var"),
    ],
)
def test_changes_of_frozen_tensors_outside_a_normalization_layer_are_ignored(write_model, names):
    tree = {name: np.ones(2, "f4") for name in (*names, "kernel")}
    tree[names[0]] *= 5 * ("scaler" in names[0])
    model = write_model(tree, names)
    model.load_into(tree)
    tree.update({name: array + 1 for name, array in tree.items()})
    assert [tensor[0] for tensor in model._encode_trained(tree)] == ["kernel"]


def test_a_trained_parameter_with_the_name_of_an_excluded_statistic_is_reset(write_model):
    network = nn.ParameterDict({name: torch.ones(2) for name in ("mean", "var", "scale")})
    model = write_model(network, ["mean", "var"])
    for _ in range(2):
        network["mean"].data += 1
        model.load_into(network)
        assert network["mean"][0] == 1


def test_a_tree_keeps_the_counters_of_stacked_layers(write_model):
    def create_stack_tree(count):
        counters = {"rngs": {"count": np.full(3, count, "u4")}, "count": np.full(3, count, "i8")}
        return {"kernel": np.ones((3, 2, 2), "f4"), "dropout": counters}

    model = write_model(create_stack_tree(0))
    model.load_into(create_stack_tree(0))
    model.load_into(trained := create_stack_tree(4))
    assert trained["dropout"]["rngs"]["count"].tolist() == [4, 4, 4]
    assert trained["dropout"]["count"].tolist() == [0, 0, 0]


def test_the_statistics_of_a_flattened_tree_are_not_trained(write_model):
    flat = {("batch_stats", "norm", key): np.ones(2) for key in ("mean", "var")}
    flat |= {("params", "norm", "bias"): np.zeros(2), ("params", "norm", "scale"): np.ones(2)}
    flat["params", "dense", "kernel"] = np.ones((2, 2))
    assert write_model(flat).get_role("batch_stats.norm.var") == "statistic"
    write_model({str(key): value + 1 for key, value in flat.items()}).load_into(flat)
    assert flat["params", "dense", "kernel"][0, 0] == 2
    with pytest.raises(proofgate.InvalidTensorError, match="can be a running mean and variance"):
        write_model(list(flat.values()))


@pytest.mark.parametrize("dtype", [torch.float8_e4m3fn, torch.float8_e5m2, torch.complex64])
def test_an_excluded_tensor_of_any_dtype_is_loaded(write_model, dtype):
    initial, network = nn.Linear(2, 2), nn.Linear(2, 2)
    initial.register_buffer("table", torch.arange(256, dtype=torch.uint8).view(dtype))
    network.register_buffer("table", torch.zeros_like(initial.table))
    model = write_model(initial, "table")
    model.load_into(network)
    np.testing.assert_array_equal(*(each.table.to(torch.complex64) for each in (network, initial)))
    assert list(encode_submission(model, network)) == ["weight", "bias"]
