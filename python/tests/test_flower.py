"""Flower clients, written for Flower alone, run as banks."""

import importlib
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import proofgate
import pytest
import torch
from flwr.app import Array, ArrayRecord, Error, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.client.mod import secagg_mod, secaggplus_mod
from flwr.clientapp import ClientApp
from proofgate.flower import run_client
from scripted_bank import SUBMISSION_ERRORS, ScriptedBank


class IndexClient(NumPyClient):
    """Adds its index times `step` to each array, which shows the order of the arrays."""

    def fit(self, parameters, config):
        return [array + index * config["step"] for index, array in enumerate(parameters)], 10, {}


def test_a_message_app_keeps_its_state_and_counters(create_cluster):
    network = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
    initial_bias = network[0].bias.detach().clone()
    app, calls = ClientApp(), []

    @app.train()
    def train(message, context):
        network.load_state_dict(message.content["arrays"].to_torch_state_dict())
        config = message.content["config"]
        calls.append(
            (config["server-round"], context.node_config["partition-id"], len(context.state))
        )
        context.state["metrics"] = MetricRecord({"num-examples": 8})
        network(torch.randn(8, 2))
        network[0].bias.data += config["lr"] * context.run_config["epochs"]
        content = {"arrays": ArrayRecord(network.state_dict()), "metrics": context.state["metrics"]}
        return Message(RecordDict(content), reply_to=message)

    cluster = create_cluster(network.state_dict())
    bank = cluster.open_bank(1)
    cluster.open_rounds(2)
    receipts = run_client(
        bank,
        app,
        round_count=2,
        train_config={"lr": 0.05},
        node_config={"partition-id": 4},
        run_config={"epochs": 2},
    )
    assert [receipt.round_number for receipt in receipts] == [1, 2]
    assert calls == [(1, 4, 0), (2, 4, 1)]
    assert network[1].num_batches_tracked == 2
    np.testing.assert_allclose(bank.fetch_model()["0.bias"], initial_bias + 0.2, atol=1e-3)


def test_a_numpy_client_gets_more_than_ten_arrays_in_order(create_cluster):
    cluster = create_cluster([np.zeros(1)] * 12)
    bank = cluster.open_bank(1)
    cluster.open_rounds(1)
    run_client(bank, IndexClient(), round_count=1, train_config={"step": 0.01})
    model = bank.fetch_model()
    np.testing.assert_allclose(
        [model[str(index)][0] for index in range(12)], np.arange(12) / 100, atol=1e-3
    )


def test_arrays_have_the_order_and_the_dtypes_of_the_initial_model(create_cluster):
    initial = {"weight": np.zeros(1, "f8"), "bias": np.zeros(1, "f2"), "scale": np.zeros(1, "f4")}
    dtypes = []

    class Client(IndexClient):
        def fit(self, parameters, config):
            dtypes.extend(array.dtype for array in parameters)
            return super().fit(parameters, config)

    cluster = create_cluster(OrderedDict(initial))
    bank = cluster.open_bank(1)
    cluster.open_rounds(1)
    run_client(bank, Client(), round_count=1, train_config={"step": 0.25})
    assert dtypes == [array.dtype for array in initial.values()]
    values = [bank.fetch_model()[name][0] for name in initial]
    assert values == pytest.approx([0, 0.25, 0.5], abs=1e-3)


def reply_without_examples(message, context):
    return Message(RecordDict({"metrics": MetricRecord({"num-examples": 0})}), reply_to=message)


class IdleClient(NumPyClient):
    def fit(self, parameters, config):
        return parameters, 0, {}


def create_app(train):
    app = ClientApp()
    app.train()(train)
    return app


def test_a_client_that_fails_or_has_no_examples_does_not_dilute_the_mean(create_cluster, caplog):
    clients = [
        IndexClient(),
        IdleClient(),
        create_app(reply_without_examples),
        create_app(lambda message, context: Message(Error(0, "no rows yet"), reply_to=message)),
        create_app(lambda message, context: 1 / 0),
    ]
    cluster = create_cluster([np.zeros(1), np.zeros(1)], len(clients))
    banks = [cluster.open_bank(index + 1) for index in range(len(clients))]
    cluster.open_rounds(2)
    run = partial(run_client, round_count=2, train_config={"step": 0.2})
    with ThreadPoolExecutor(len(clients)) as pool:
        assert list(map(len, pool.map(run, banks, clients))) == [2, 0, 0, 0, 0]
    assert banks[0].fetch_model()["1"][0] == pytest.approx(0.4, abs=1e-3)
    causes = ["has 0 examples"] * 2 + ["failed: no rows yet"]
    causes.append("raised ZeroDivisionError('division by zero')")
    assert sorted(caplog.messages) == sorted(
        f"round {number} is skipped: the Flower client {cause}"
        for number in (1, 2)
        for cause in causes
    )


def test_declared_metrics_come_from_the_evaluation_of_the_published_model(create_cluster):
    class EvaluatingClient(IndexClient):
        def evaluate(self, parameters, config):
            return float(parameters[1][0]), 10, {"auc": config["auc"], "note": "text"}

    app = create_app(lambda message, context: Message(message.content, reply_to=message))

    @app.evaluate()
    def evaluate(message, context):
        metrics = MetricRecord({"loss": 0.75, "auc": np.nan, "num-examples": 5})
        return Message(RecordDict({"metrics": metrics}), reply_to=message)

    clients = [EvaluatingClient(), EvaluatingClient(), app, IndexClient()]
    metrics = {"metrics.auc": [0.0, 1.0], "metrics.loss": [0.0, 1.0]}
    cluster = create_cluster([np.zeros(1), np.full(1, 0.3)], len(clients) + 1, training=metrics)
    *banks, observer = [cluster.open_bank(index + 1) for index in range(len(clients) + 1)]
    cluster.open_rounds(1)
    training_round = observer.await_next_round()
    configs = {"train_config": {"step": 0.2}, "evaluate_config": {"auc": 0.9}}
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(partial(run_client, round_count=1, **configs), banks, clients))
    end = training_round.await_end()
    assert (end.participant_count, end.report.reporter_counts) == (4, {"auc": 2, "loss": 3})
    assert end.report.metrics == pytest.approx({"auc": 0.9, "loss": 0.45}, abs=1e-3)


def test_a_list_needs_tensor_names_if_the_model_has_the_order_of_a_file(create_cluster):
    cluster = create_cluster({"bias": np.zeros(1), "weight": np.zeros(1)}, bank_count=3)
    app = ClientApp(client_fn=lambda context: IndexClient().to_client())
    options = {"round_count": 1, "train_config": {"step": 0.5}}
    cluster.open_rounds(1)
    with pytest.raises(proofgate.InvalidTensorError, match="pass their order as tensor_names"):
        run_client(cluster.open_bank(1), app, **options)
    with pytest.raises(proofgate.InvalidTensorError, match="expected each of"):
        run_client(cluster.open_bank(2), app, tensor_names=["weight", "weight"], **options)
    bank = cluster.open_bank(3)
    run_client(bank, app, tensor_names=["weight", "bias"], **options)
    model = bank.fetch_model()
    assert (model["weight"][0], model["bias"][0]) == pytest.approx((0, 0.5), abs=1e-3)


def test_a_client_without_fit_is_an_error(create_cluster):
    cluster = create_cluster([np.zeros(1)], bank_count=2, duration="1h")
    cluster.open_rounds(1)
    with pytest.raises(proofgate.ProofgateError, match="no function with @app.train"):
        run_client(cluster.open_bank(2), ClientApp(), round_count=1)
    with pytest.raises(proofgate.ProofgateError, match="does not implement `fit`"):
        run_client(cluster.open_bank(1), NumPyClient(), round_count=1)


def test_a_failed_submission_costs_only_its_round(tmp_path):
    model = proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)])
    bank = ScriptedBank(model, SUBMISSION_ERRORS)
    receipts = run_client(bank, IndexClient(), train_config={"step": 1})
    assert [receipt.round_number for receipt in receipts] == [len(SUBMISSION_ERRORS) + 1]


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e300])
def test_divergence_costs_only_its_round(tmp_path, caplog, value):
    received = []

    class DivergingClient(NumPyClient):
        def fit(self, parameters, config):
            received.append([array.tolist() for array in parameters])
            change = value if len(received) == 1 else 0
            return [array + change for array in parameters], 10, {"loss": np.inf, "auc": 0.5}

    weights = OrderedDict(weight=np.zeros(1), running_mean=np.zeros(1))
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", weights), [None])
    bank.metric_ranges = {"loss": (0, 1), "auc": (0, 1)}
    assert len(run_client(bank, DivergingClient(), keep_statistics=True)) == 1
    assert 'round 1 is skipped: the Flower client diverged: tensor "weight"' in caplog.text
    assert received == [[[0], [0]]] * 2 and bank.metrics == {"auc": 0.5}


@pytest.mark.parametrize("initial_dtype", ["f2", "f4"])
def test_a_client_does_not_submit_its_rounding_error(create_cluster, initial_dtype):
    class RoundingClient(NumPyClient):
        def __init__(self, dtype):
            self.dtype = dtype

        def fit(self, parameters, config):
            tensor = torch.from_numpy(parameters[0]).to(self.dtype)
            tensor[0] += 0.25
            return [tensor.float().numpy()], 10, {}

    initial = np.random.default_rng(0).uniform(1, 1.5, 256).astype(initial_dtype)
    clients = [RoundingClient(dtype) for dtype in (torch.bfloat16, torch.float16, torch.float32)]
    cluster = create_cluster([initial], len(clients))
    banks = [cluster.open_bank(index + 1) for index in range(len(clients))]
    # The first round gives the model values that no 16-bit dtype holds.
    cluster.open_rounds(1)
    training_round = banks[0].await_next_round()
    training_round.submit([training_round.model["0"] + np.float32(3e-4)])
    training_round.await_end()
    cluster.open_rounds(1)
    with ThreadPoolExecutor(len(clients)) as pool:
        results = list(pool.map(partial(run_client, round_count=1), banks, clients))
    norms = [receipt.clipping.original_l2_norm for (receipt,) in results]
    assert norms == pytest.approx([0.25] * 3, abs=2e-7)


def test_a_variance_that_noise_has_made_negative_becomes_0(tmp_path):
    class NoisyClient(NumPyClient):
        def fit(self, parameters, config):
            return [array - np.array([2, 0], "f4") for array in parameters], 1, {}

    weights = OrderedDict(weight=np.ones(2), running_mean=np.ones(2), running_var=np.ones(2))
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", weights), [])
    run_client(bank, NoisyClient())
    expected = {"weight": [-1, 1], "running_mean": [-1, 1], "running_var": [0, 1]}
    np.testing.assert_equal(bank.submissions, [expected])


def create_echo_app(received, mods=()):
    app = ClientApp(mods=list(mods))

    @app.train()
    def train(message, context):
        arrays = message.content["arrays"]
        received.append({name: array.numpy() for name, array in arrays.items()})
        return Message(
            RecordDict({"arrays": ArrayRecord({**arrays, "weight": Array(np.zeros(2))})}),
            reply_to=message,
        )

    return app


def test_a_scalar_variance_can_be_kept(tmp_path):
    weights = OrderedDict(weight=np.ones(2), running_mean=np.ones(()), running_var=np.ones(()))
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", weights), [None])
    assert len(run_client(bank, create_echo_app([]), keep_statistics=True)) == 2


@pytest.mark.parametrize("is_message_app", [False, True])
def test_local_noise_is_submitted_but_not_kept_in_excluded_statistics(tmp_path, is_message_app):
    class EchoClient(NumPyClient):
        def fit(self, parameters, config):
            received.append(dict(zip(weights, parameters, strict=True)))
            return [np.zeros(2), *parameters[1:]], 1, {}

    def forward_message(message, context, call_next):
        return call_next(message, context)

    weights = OrderedDict(weight=np.ones(2), running_mean=np.ones(2), running_var=np.ones(2))
    model, received = proofgate.write_initial_model(tmp_path / "model", weights, "running_*"), []
    module = importlib.import_module("flwr.clientapp.mod" if is_message_app else "flwr.client.mod")
    mods = [forward_message, module.LocalDpMod(1.0, 1.0, 10.0, 1e-5), forward_message]
    legacy_app = ClientApp(lambda context: EchoClient().to_client(), mods)
    bank = ScriptedBank(model, [None])
    run_client(bank, create_echo_app(received, mods) if is_message_app else legacy_app)
    np.testing.assert_equal(received, [weights] * 2)
    assert [len(set(submission["weight"])) for submission in bank.submissions] == [2, 2]


def test_tied_arrays_with_different_noise_are_averaged(tmp_path):
    tied = torch.ones(2)
    weights = OrderedDict(embedding=tied, bias=torch.ones(2), head=tied)
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", weights), [])
    run_client(bank, IndexClient(), train_config={"step": 0.5}, tensor_names=sorted(weights))
    expected = {"bias": [1, 1], "embedding": [1.75, 1.75], "head": [1.75, 1.75]}
    np.testing.assert_equal(bank.submissions, [expected])


@pytest.mark.parametrize(
    ("evaluations", "expected"),
    [
        ([None], {}),
        ([{}], {"steps": 5}),
        ([{"auc": 0.6}, {}], {"steps": 5}),
        ([{"auc": 0.6}], {"auc": 0.6, "steps": 5}),
    ],
)
def test_a_training_score_does_not_replace_a_missing_evaluation(tmp_path, evaluations, expected):
    class Client(NumPyClient):
        def fit(self, parameters, config):
            return parameters, 10, {"auc": 0.99, "steps": 5}

        def evaluate(self, parameters, config):
            return 0.0, 10, dict(evaluations[config["server-round"] - 1])

    model = proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)])
    bank = ScriptedBank(model, [None] * (len(evaluations) - 1))
    bank.metric_ranges = {"auc": (0, 1), "steps": (0, 10)}
    assert len(run_client(bank, Client(), training_metrics="steps")) == len(evaluations)
    assert bank.metrics == expected


@pytest.mark.parametrize("mod", [secagg_mod, secaggplus_mod])
def test_the_secure_aggregation_of_flower_is_replaced(tmp_path, mod):
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)] * 2), [])
    app = ClientApp(lambda context: IndexClient().to_client(), [mod])
    run_client(bank, app, train_config={"step": 0.5})
    np.testing.assert_equal(bank.submissions, [{"0": [0], "1": [0.5]}])


@pytest.mark.parametrize("name", ["fixedclipping_mod", "adaptiveclipping_mod"])
@pytest.mark.parametrize("module_name", ["flwr.client.mod", "flwr.clientapp.mod"])
def test_a_mod_that_needs_the_noise_of_a_server_is_named(tmp_path, module_name, name):
    bank = ScriptedBank(proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)]), [])
    app = create_echo_app([], [getattr(importlib.import_module(module_name), name)])
    with pytest.raises(proofgate.ProofgateError, match=f"{name}.*clipping_norm"):
        run_client(bank, app)


def test_a_changed_frozen_array_is_refused_unless_it_is_skipped_or_reset(tmp_path):
    class Client(IndexClient):
        def fit(self, parameters, config):
            received.append(parameters[1].item())
            return super().fit(parameters, config)

    model = proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)] * 2, "1")
    run = partial(run_client, ScriptedBank(model, [None]), Client(), train_config={"step": 1})
    for options, expected in [({"skip": "1"}, [0, 1]), ({"reset": "1"}, [0, 0])]:
        received = []
        assert len(run(**options)) == 2 and received == expected
    with pytest.raises(proofgate.InvalidTensorError, match='changed "1".*skip.*reset'):
        run()


def test_a_local_array_stays_with_the_client(tmp_path):
    class Client(NumPyClient):
        def fit(self, parameters, config):
            received.append(parameters[1].tolist())
            return [parameters[0], np.append(parameters[1], 7)], 1, {}

    received, roles = [], {"1": "local"}
    model = proofgate.write_initial_model(tmp_path / "model", [np.zeros(1)] * 2, roles=roles)
    run_client(bank := ScriptedBank(model, [None, None]), Client())
    assert received == [[0], [0, 7], [0, 7, 7]]
    np.testing.assert_equal(bank.submissions, [dict(model)] * 3)


def test_a_local_array_starts_with_the_values_that_the_client_has(tmp_path):
    class Client(NumPyClient):
        arrays = [np.ones(1), np.full(3, 5.0)]

        def get_parameters(self, config):
            return self.arrays

        def fit(self, parameters, config):
            self.arrays = [parameters[0], parameters[1] + 1]
            return self.arrays, 1, {}

    weights, client = [np.zeros(1)] * 2, Client()
    model = proofgate.write_initial_model(tmp_path / "model", weights, roles={"1": "local"})
    for _ in range(2):
        run_client(ScriptedBank(model, []), client)
    np.testing.assert_equal(client.arrays, [[0], [7, 7, 7]])


def test_a_small_16_bit_client_declares_its_dtype(create_cluster):
    class Client(NumPyClient):
        def fit(self, parameters, config):
            return [(torch.tensor(parameters[0]).bfloat16() + 0.125).float().numpy()], 1, {}

    cluster = create_cluster([np.array([0.2501], "f4")], bank_count=2)
    cluster.open_rounds(1)
    with pytest.raises(proofgate.InvalidTensorError, match="pass training_dtype"):
        run_client(cluster.open_bank(1), Client(), round_count=1)
    (receipt,) = run_client(
        cluster.open_bank(2), Client(), round_count=1, training_dtype="bfloat16"
    )
    assert receipt.clipping.original_l2_norm == 0.125
