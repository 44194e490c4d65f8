"""The roles of Keras variables, and models that match by position. These tests need no cluster."""

import gc
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import keras
import numpy as np
import proofgate
import pytest
import torch
from flwr.client import NumPyClient
from proofgate._tensors import decode_tensor
from proofgate.flower import run_client
from scripted_bank import ScriptedBank

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

ROWS = np.linspace(-2, 2, 32, dtype="f4").reshape(8, 4)


@pytest.fixture
def write_model(tmp_path):
    return partial(proofgate.write_initial_model, tmp_path / "model")


def create_model(*layers):
    return keras.Sequential([keras.Input((4,)), *layers, keras.layers.Dense(1, name="head")])


def list_roles(model):
    return [model.get_role(name) for name in model]


class Projection(keras.layers.Layer):
    def __init__(self, shape, variable_name, is_parameter):
        super().__init__()
        self.factor = self.add_weight(shape=shape, name=variable_name, trainable=is_parameter)
        self.trainable = not is_parameter

    def call(self, rows):
        return rows * keras.ops.sum(self.factor)


class Centering(keras.layers.Layer):
    def __init__(self, shape):
        super().__init__()
        self.center = self.add_weight(shape=shape, trainable=False)

    def call(self, rows, training=False):
        if training:
            self.update_center(rows)
        return rows - keras.ops.sum(self.center)

    def update_center(self, rows):
        self.center.assign_add(keras.ops.ones_like(self.center))


def increment_variable(variable):
    variable.assign_add(keras.ops.ones_like(variable))


class Offset(keras.layers.Layer):
    def __init__(self):
        super().__init__()
        self.offset = self.add_weight(shape=(4,), trainable=False)

    def call(self, rows):
        increment_variable(self.offset)
        return rows - self.offset


@pytest.mark.parametrize("is_parameter", [False, True])
@pytest.mark.parametrize("name", [None, "covariates", "meaning"])
@pytest.mark.parametrize("shape", [(4,), (4, 4)])
def test_a_variable_that_nothing_changes_is_frozen(write_model, shape, name, is_parameter):
    model = write_model(create_model(Projection(shape, name, is_parameter)))
    assert list_roles(model) == ["frozen", "trained", "trained"]


@pytest.mark.parametrize(
    ("create_layer", "expected"),
    [
        (lambda: keras.layers.SpectralNormalization(keras.layers.Dense(4)), "statistic"),
        (lambda: keras.layers.BatchNormalization(renorm=True), "statistic"),
        (lambda: Centering((4,)), "statistic"),
        (lambda: Centering((4, 4)), "trained"),
        (Offset, "statistic"),
    ],
)
def test_a_variable_that_its_layer_assigns_is_submitted(write_model, create_layer, expected):
    model, network = write_model(create_model(create_layer())), create_model(create_layer())
    model.load_into(network)
    network(ROWS, training=True)
    submitted = {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(network)}
    for name, variable in zip(model, network.weights, strict=True):
        assert model.get_role(name) == ("trained" if variable.trainable else expected)
        np.testing.assert_array_equal(submitted[name], variable.numpy())


def test_the_buffers_of_a_wrapped_pytorch_module_are_loaded_and_submitted(write_model):
    def create_network():
        module = torch.nn.BatchNorm1d(4)
        module.running_mean.normal_()
        return create_model(keras.layers.TorchModuleWrapper(module, output_shape=(None, 4)))

    initial, network = create_network(), create_network()
    model = write_model(initial)
    assert list_roles(model) == [*["trained"] * 4, "statistic", "statistic", "local"]
    model.load_into(network)
    assert network(ROWS, training=False).equal(initial(ROWS, training=False))
    network(ROWS, training=True)
    submitted = {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(network)}
    expected = network.layers[0].module.running_mean
    np.testing.assert_array_equal(submitted["torch_module_0/running_mean"], expected)


def test_the_functions_that_have_embedded_a_normalization_are_traced_again(write_model):
    initial, network = (create_model(keras.layers.Normalization()) for _ in range(2))
    network.predict_on_batch(ROWS)
    assert network.predict_function is not None
    write_model(initial).load_into(network)
    assert network.predict_function is None


def create_float8_model():
    network = create_model(keras.layers.Dense(4, "relu"))
    network.layers[0].quantize("float8")
    return network


FLOAT8_PATTERNS = ["*_scale", "*_amax_history"]


@pytest.mark.parametrize(
    "roles", [{}, {"*": "shared"}, dict.fromkeys(FLOAT8_PATTERNS, "statistic")]
)
def test_float8_scales_are_not_averaged(write_model, roles):
    with pytest.raises(proofgate.InvalidTensorError, match='inputs_scale.*float8.*"local"'):
        write_model(create_float8_model(), roles=roles)


def test_a_float8_layer_with_local_scales_trains_on_tiny_inputs(write_model):
    model = write_model(create_float8_model(), roles=dict.fromkeys(FLOAT8_PATTERNS, "local"))
    (network := create_float8_model()).compile("sgd", "mse")
    for _ in range(3):
        model.load_into(network)
        network.train_on_batch(ROWS * 1e-4, ROWS[:, :1])
        assert np.isfinite(network.predict_on_batch(ROWS * 1e-4)).all()
    assert 0 < network.layers[0].inputs_scale.numpy() < 1e-5
    assert len(model._encode_trained(network)) == 4


def test_layers_in_another_order_are_refused(write_model):
    initial, network = (
        create_model(*(keras.layers.Dense(4, name=name) for name in names))
        for names in (["payer", "payee"], ["payee", "payer"])
    )
    with pytest.raises(proofgate.InvalidTensorError, match='payee/kernel" is at the position of'):
        write_model(initial).load_into(network)


class Towers(keras.layers.Layer):
    """Computes the same function whether it creates its sublayers in the order 0, 1 or 1, 0."""

    def __init__(self, names):
        super().__init__(name="towers")
        self.indices = tuple(names)
        self.towers = [keras.layers.Dense(4, name=name) for name in names.values()]

    def build(self, shape):
        for tower in self.towers:
            tower.build(shape)

    def call(self, rows):
        return self.towers[self.indices[0]](rows) - self.towers[self.indices[1]](rows)


def test_layers_with_explicit_numbers_in_another_order_are_refused_unless_skipped(write_model):
    model = write_model(create_model(Towers({0: "tower_1", 1: "tower_2"})))
    network = create_model(Towers({1: "tower_2", 0: "tower_1"}))
    with pytest.raises(proofgate.InvalidTensorError, match='tower_2/kernel" is at the position of'):
        model.load_into(network)
    model.load_into(network, skip="*/tower_?/*")


@pytest.mark.parametrize("names", [(None, None), ("dense_1", "dense_2")])
def test_unnamed_layers_in_a_list_are_refused(write_model, names):
    network = create_model(Towers(dict(enumerate(names))))
    model = write_model(create_model(Towers({0: "payer", 1: "payee"})))
    for call in (write_model, model.load_into):
        with pytest.raises(proofgate.InvalidTensorError, match="kernel.*give each layer.*a name"):
            call(network)


class Attributes(keras.layers.Layer):
    """Computes the same function whichever of its two attributes it creates first."""

    def __init__(self, keys, has_sublayers):
        super().__init__()
        for key in keys:
            child = keras.layers.Dense(4) if has_sublayers else self.add_weight(shape=(4,))
            setattr(self, key, child)

    def call(self, rows):
        payer, payee = (it(rows) if callable(it) else it * rows for it in (self.payer, self.payee))
        return payer - payee


def create_sum_of_towers(keys, has_submodels):
    inputs = {key: keras.Input((2,)) for key in ("payer", "payee")[: 2 - has_submodels]}

    def apply_tower(key):
        if not has_submodels:
            return keras.layers.Dense(4)(inputs[key])
        tower = keras.Model(rows := keras.Input((2,)), keras.layers.Dense(4)(rows), name=key)
        return tower(inputs["payer"])

    return keras.Model(list(inputs.values()), keras.layers.Add()([*map(apply_tower, keys)]))


@pytest.mark.filterwarnings("ignore:.*build")
@pytest.mark.parametrize("option", [False, True])
@pytest.mark.parametrize("is_functional", [False, True])
def test_like_layers_match_by_their_attribute_or_their_inputs(write_model, is_functional, option):
    def create_network(*keys):
        if is_functional:
            return create_sum_of_towers(keys, option)
        return create_model(Attributes(keys, option))

    model = write_model(initial := create_network("payer", "payee"))
    model.load_into(network := create_network("payer", "payee"))
    np.testing.assert_equal(network.get_weights(), initial.get_weights())
    with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
        model.load_into(create_network("payee", "payer"))

    class Client(NumPyClient):
        def __init__(self, *keys):
            self.network = create_network(*keys)

        def fit(self, parameters, config):
            self.network.set_weights(parameters)
            return self.network.get_weights(), 1, {}

    assert run_client(bank := ScriptedBank(model, []), Client("payer", "payee"))
    with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
        run_client(bank, Client("payee", "payer"))
    assert len(bank.submissions) == 1


@pytest.mark.parametrize("style", ["variables", "thread", "dropped"])
def test_a_flower_client_is_checked_however_it_fills_its_model(write_model, style):
    class Client(NumPyClient):
        def __init__(self, *keys):
            self.create_network = lambda: create_model(Attributes(keys, True))
            self.network = self.create_network()

        def train(self, parameters):
            network = self.create_network() if style == "dropped" else self.network
            for variable, array in zip(network.weights, parameters, strict=True):
                variable.assign(array + np.random.random())
            return [variable.numpy() for variable in network.weights]

        def fit(self, parameters, config):
            with ThreadPoolExecutor() as pool:
                (arrays,) = (pool.map if style == "thread" else map)(self.train, [parameters])
            gc.collect()
            return arrays, 1, {}

    swapped_client, client = Client("payee", "payer"), Client("payer", "payee")
    assert run_client(bank := ScriptedBank(write_model(client.network), []), client)
    with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
        run_client(bank, swapped_client)
    assert len(bank.submissions) == 1


def create_stacks(order):
    layer = Attributes([], True)
    for key, depth in [("payer", 1), ("payee", 2)][::order]:
        setattr(layer, key, keras.Sequential([keras.layers.Dense(4) for _ in range(depth)]))
    return create_model(layer)


def create_gated_unit(order):
    rows = keras.Input((4,))
    first, second = [keras.layers.Dense(4, it)(rows) for it in ("sigmoid", None)][::order]
    return keras.Model(rows, first * second)


def create_branches(create_operation, is_before, order):
    """Both dense layers have one input and no activation."""
    rows, branches = keras.Input((4,)), []
    for index in (0, 1)[::order]:
        first, second = [keras.layers.Dense(4), create_operation(index)][:: -1 if is_before else 1]
        branches.append(second(first(rows)))
    return keras.Model(rows, keras.layers.Add()(branches))


BRANCH_OPERATIONS = [
    lambda index: keras.layers.Activation(["relu", "tanh"][index]),
    lambda index: lambda rows: rows * (index + 2),
]
BRANCHES = [partial(create_branches, it, flag) for it in BRANCH_OPERATIONS for flag in (0, 1)]


@pytest.mark.filterwarnings("ignore:.*build")
@pytest.mark.parametrize("create", [create_stacks, create_gated_unit, *BRANCHES])
def test_swapped_stacks_and_operands_are_refused(write_model, create):
    (model := write_model(create(1))).load_into(create(1))
    with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
        model.load_into(create(-1))


def create_sliced_branches(rows):
    return [keras.layers.Dense(3)(it) for it in (rows[:, :2], rows[:, 2:])]


def create_split_branches(rows):
    return [keras.layers.Dense(3)(it) for it in keras.ops.split(rows, 2, axis=1)]


def create_dilated_branches(rows):
    steps = keras.layers.Reshape((4, 1))(rows)
    return [keras.layers.Conv1D(3, 2, padding="causal", dilation_rate=it)(steps) for it in (1, 2)]


def create_equal_branches(rows):
    return [keras.layers.Dense(3)(rows) for _ in range(2)]


@pytest.mark.parametrize(
    ("create_pair", "has_difference", "is_symmetric"),
    [
        (create_sliced_branches, False, False),
        (create_split_branches, False, False),
        (create_dilated_branches, False, False),
        (create_equal_branches, True, False),
        (create_equal_branches, False, True),
    ],
)
def test_swapped_branches_are_refused_unless_they_are_symmetric(
    write_model, create_pair, has_difference, is_symmetric
):
    def create_network(order):
        first, second = create_pair(rows := keras.Input((4,)))
        output = keras.layers.Add()([first, second][::order])
        return keras.Model(rows, output * (first - second) if has_difference else output)

    model = write_model(initial := create_network(1))
    model.load_into(network := create_network(-1 if is_symmetric else 1))
    assert network(ROWS).equal(initial(ROWS))
    if not is_symmetric:
        with pytest.raises(proofgate.InvalidTensorError, match="is at the position of"):
            model.load_into(create_network(-1))


def test_float8_scales_in_a_list_need_a_role(write_model):
    (network := create_model(keras.layers.Dense(4))).quantize("float8")
    with pytest.raises(proofgate.InvalidTensorError, match="arrays 2 to 7 .* float8"):
        write_model(network.get_weights())
    write_model(network.get_weights(), roles=dict.fromkeys([*"234567", "1?"], "local"))


def test_like_layers_may_have_a_name_on_one_side_only(write_model):
    def create_network(name):
        rows = keras.Input((4,))
        return keras.Model(rows, keras.layers.Dense(4, name=name)(keras.layers.Dense(4)(rows)))

    class Stack(keras.Sequential):
        def __init__(self, name):
            super().__init__(create_network(name).layers)

    for create in (create_network, Stack):
        for names in (["head", None], [None, "head"]):
            initial, network = map(create, names)
            write_model(initial).load_into(network)
            assert network(ROWS).equal(initial(ROWS))


class LegacyTowers(Towers):
    """Lists its frozen weights last, as a layer of Keras 2 does."""

    def __init__(self, names):
        super().__init__(names)
        self._non_trainable_weights = ()

    @property
    def weights(self):
        return sorted(super().weights, key=lambda variable: not variable.trainable)


def create_frozen_towers(names, frozen_indices):
    network = create_model(layer := LegacyTowers(dict(enumerate(names))))
    for index in frozen_indices:
        layer.towers[index].trainable = False
    return network


@pytest.mark.parametrize("initial_indices", [[], [0], [1], [0, 1]], ids=str)
@pytest.mark.parametrize("own_indices", [[], [0], [1], [0, 1]], ids=str)
def test_a_layer_that_freezing_has_moved_is_refused(write_model, initial_indices, own_indices):
    model = write_model(initial := create_frozen_towers(["payer", "payee"], initial_indices))
    network = create_frozen_towers(["payer", "payee"], own_indices)
    if (initial_indices == [0]) != (own_indices == [0]):
        with pytest.raises(proofgate.InvalidTensorError, match="freeze the same"):
            model.load_into(network)
    else:
        model.load_into(network)
        assert network(ROWS).equal(initial(ROWS))


def test_numbered_layers_may_be_created_in_another_order(write_model):
    initial, network = (
        create_dense_stack("dense", "dense_1"),
        create_dense_stack("dense_1", "dense"),
    )
    write_model(initial).load_into(network)
    np.testing.assert_equal(network.get_weights(), initial.get_weights())


class JaxLayer(keras.layers.Layer):
    """Stores its state as `keras.layers.JaxLayer` does, which needs JAX as the backend."""

    def __init__(self, shape=(4,), **options):
        super().__init__(**options)
        mean, var = (self.add_weight(shape, kind, trainable=False) for kind in ("zeros", "ones"))
        self.call_fn = None
        self.state = {"batch_stats": {"BatchNorm_0": {"mean": mean, "var": var}}}

    def call(self, rows, training=False):
        for variable in self.weights if training else ():
            variable.assign(keras.ops.var(rows, axis=0))
        return rows


@pytest.mark.parametrize(("shape", "is_list"), [((4,), False), ((3, 4), False), ((4,), True)])
def test_the_variance_of_a_wrapped_jax_module_is_a_variance(write_model, shape, is_list):
    network = create_model(layer := JaxLayer(shape))
    moments = layer.state["batch_stats"]["BatchNorm_0"]
    if is_list:
        layer.state["batch_stats"] = [moments]
    write_model(network).load_into(network)
    moments["var"].assign(np.full(shape, -1.0))
    with pytest.raises(proofgate.InvalidTensorError, match="variance"):
        write_model(network)


def test_other_state_of_a_wrapped_module_needs_a_role(write_model):
    network = create_model(layer := JaxLayer())
    moments = layer.state.pop("batch_stats")["BatchNorm_0"]
    for key, variable in moments.items():
        layer.state[f"batch_norm/~/{key}_ema"] = {"average": variable}
    mean, variance = (variable.path for variable in moments.values())
    with pytest.raises(proofgate.InvalidTensorError, match=f'{variance}.*Declare it "variance"'):
        write_model(network)
    model = write_model(network, roles={variance: f"variance:{mean}"})
    assert model._native.list_spread_names() == [variance] and model.get_role(mean) == "statistic"


@pytest.mark.parametrize(("is_trainable", "role"), [(True, "statistic"), (False, "frozen")])
def test_the_state_of_a_wrapped_jax_module_keeps_its_paths(write_model, is_trainable, role):
    model = write_model(create_model(layer := JaxLayer(trainable=is_trainable)))
    assert [model.get_role(variable.path) for variable in layer.weights] == [role, role]


def create_dense_stack(*names):
    layers = (keras.layers.Dense(4, name=name) for name in names)
    return keras.Sequential([keras.Input((4,)), *layers])


def test_a_skipped_layer_on_each_side_shifts_no_other_layer(write_model):
    initial = create_dense_stack("first", "second", "head")
    model, network = write_model(initial), create_dense_stack("own", "first", "second")
    model.load_into(network, skip=["*own/*", "*head/*"])
    np.testing.assert_equal(network.get_weights()[2:], initial.get_weights()[:4])
    network.set_weights([array + 1 for array in network.get_weights()])
    submitted = {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(network)}
    for name in model:
        np.testing.assert_equal(submitted[name], model[name] + ("head" not in name))


@pytest.mark.parametrize("last_name", ["dense_3", "own"])
def test_a_pattern_that_matches_another_position_on_each_side_is_refused(write_model, last_name):
    model = write_model(create_dense_stack("dense", "dense_1", "dense_2"))
    network = create_dense_stack("dense_1", "dense_2", last_name)
    with pytest.raises(proofgate.InvalidTensorError, match="at other positions"):
        model.load_into(network, skip=["*/dense_2/*", "*/own/*"])


def test_a_pattern_may_match_the_same_positions_under_shifted_names(write_model):
    initial = create_dense_stack("own", "own_1", "shared")
    network = create_dense_stack("own_1", "own_2", "other")
    expected = network.get_weights()[:4] + initial.get_weights()[4:]
    write_model(initial).load_into(network, skip="*/own*")
    np.testing.assert_equal(network.get_weights(), expected)


def test_a_list_with_a_layer_that_only_the_bank_has_is_refused(write_model):
    model = write_model(create_dense_stack("stem", "first", "second"), "*stem/*")
    network = create_dense_stack("first", "second", "own")
    model.load_into(network, skip=["*stem/*", "*own/*"])
    with pytest.raises(proofgate.InvalidTensorError, match="weights is a list"):
        model._encode_trained(network.get_weights())


def test_a_layer_that_only_the_bank_has_can_be_skipped(write_model):
    model, network = write_model(create_model()), create_model(keras.layers.Dense(4, name="own"))
    with pytest.raises(proofgate.InvalidTensorError, match="found 4 tensors; expected 2"):
        model.load_into(network)
    model.load_into(network, skip="*own/*")
    submitted = {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(network)}
    np.testing.assert_equal(submitted, dict(model))


@pytest.mark.parametrize("is_list", [False, True])
def test_a_frozen_variable_that_a_callback_assigns_is_refused_unless_skipped(write_model, is_list):
    def encode_weights():
        return model._encode_trained(network.get_weights() if is_list else network)

    network = create_model(layer := Projection((4,), "factor", is_parameter=False))
    model = write_model(network)
    model.load_into(network)
    assert len(encode_weights()) == 2
    increment_variable(layer.factor)
    with pytest.raises(proofgate.InvalidTensorError, match="factor.*frozen.*skip.*statistic"):
        encode_weights()
    expected = layer.factor.numpy().copy()
    model.load_into(network, skip="*/factor")
    np.testing.assert_equal(layer.factor.numpy(), expected)
    assert len(encode_weights()) == 2


def test_a_changed_frozen_variable_is_refused_without_load_into(write_model):
    network = create_model(layer := Projection((4,), "factor", is_parameter=False))
    model = write_model(network)
    network.set_weights(list(model.values()))
    increment_variable(layer.factor)
    with pytest.raises(proofgate.InvalidTensorError):
        model._encode_trained(network.get_weights())


@pytest.mark.parametrize(("name", "roles"), [("running_factor", {}), ("a", {"*/a": "statistic"})])
def test_a_statistic_that_a_callback_assigns_is_submitted(write_model, name, roles):
    network = create_model(layer := Projection((4,), name, is_parameter=False))
    model = write_model(network, roles=roles)
    model.load_into(network)
    increment_variable(layer.factor)
    submitted = {tensor[0]: decode_tensor(*tensor) for tensor in model._encode_trained(network)}
    assert len(submitted) == 3
    np.testing.assert_equal(submitted[next(iter(model))], layer.factor.numpy())


class Scale(keras.layers.Layer):
    def __init__(self, factors):
        super().__init__()
        self.factors = factors

    def call(self, rows):
        return rows * self.factors[0]

    def get_config(self):
        return {}


@pytest.mark.parametrize(
    "create_operation",
    [lambda it: keras.layers.Lambda(lambda rows: rows * it), lambda it: Scale([it])],
)
def test_branches_that_differ_only_in_their_code_need_names(write_model, create_operation):
    def create_network(factors, names=(None, None)):
        rows, pairs = keras.Input((4,)), zip(factors, names, strict=True)
        outputs = [create_operation(it)(keras.layers.Dense(4, name=key)(rows)) for it, key in pairs]
        return keras.Model(rows, keras.layers.Add()(outputs))

    with pytest.raises(proofgate.InvalidTensorError, match="only the code of a Lambda"):
        write_model(create_network([2, 3]))
    write_model(create_network([2, 2]))
    write_model(create_network([2, 3], ["payer", "payee"]))
