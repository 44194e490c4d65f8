"""What a cluster publishes is what the bank has trained, for each interface, role and wrapper."""

import copy
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import proofgate
import pytest
import safetensors.torch
import torch
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from local_cluster import BINARY, write_settings
from proofgate.flower import run_client
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

WRAPPERS = {
    "none": lambda network: network,
    "parallel": nn.DataParallel,
    "compile": lambda network: torch.compile(network, backend="eager"),
}
ROLES = {"local.*": "local", "skipped.*": "shared", "frozen.*": "frozen"}
HEADS = ["card", "wire"]


def create_network():
    """Each task trains one of `HEADS`, and skips the other and the table `skipped`."""
    tables = {name: nn.Embedding(6, 2) for name in ("local", "skipped")}
    layers = {"frozen": nn.Linear(2, 2).requires_grad_(False)}
    for name in HEADS:
        head = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2), nn.Linear(2, 2))
        head[2].weight = head[0].weight
        layers[name] = head
    return nn.ModuleDict(tables | layers)


def list_skip_patterns(head):
    return ["skipped.*", *(f"{other}.*" for other in HEADS if other != head)]


def train_network(network):
    for parameter in filter(lambda it: it.requires_grad, network.parameters()):
        parameter.data += 0.01 + 0.01 * torch.rand_like(parameter)
    for head in HEADS:
        network[head][1].running_mean += 0.02


def create_task(cluster, name, model_path):
    settings = {"duration": "1m", "min_participants": 1, "early_close": True}
    settings["training.optimizer"] = "fedavg"
    settings_path = write_settings(cluster.directory / "task.toml", settings)
    options = f"--model={model_path}", f"--settings={settings_path}", "--banks=all"
    cluster.operate("task", "create", name, *options)


def submit_file(cluster, task, model, state):
    paths = [cluster.directory / f"{name}.safetensors" for name in ("base", "trained")]
    model.save(paths[0])

    def submit_tensors(tensors):
        safetensors.torch.save_file({name: it.clone() for name, it in tensors.items()}, paths[1])
        options = f"--base={paths[0]}", f"--task={task}", f"--config={cluster.get_bank_config(1)}"
        command = [BINARY, "submit", paths[1], *options]
        return subprocess.run(command, capture_output=True, text=True)

    assert "load_into has skipped it" in submit_tensors(state).stderr
    own = {name: it for name, it in state.items() if name.startswith((task[-4:], "local"))}
    result = submit_tensors({name: torch.tensor(it) for name, it in model.items()} | own)
    assert result.returncode == 0, result.stderr


def train_loaded_network(cluster, bank, tasks, network, wrapper, interface):
    rounds = {task: bank.await_next_round(task=task) for task in tasks}
    for task, training_round in rounds.items():
        training_round.model.load_into(wrapper, skip=list_skip_patterns(task[-4:]))
    train_network(network)
    for task, training_round in rounds.items():
        model, state = training_round.model, wrapper.state_dict()
        if interface == "file":
            submit_file(cluster, task, model, network.state_dict())
        elif interface == "model":
            for name, tensor in network.state_dict().items():
                model[name][...] = tensor.numpy()
            training_round.submit(model)
        else:
            forms = {"module": wrapper, "state": state, "copy": copy.deepcopy(state)}
            training_round.submit((forms | {"list": list(forms["copy"].values())})[interface])
        training_round.await_end()
    return dict.fromkeys(tasks, network.state_dict())


def train_flower_client(bank, tasks, network, wrapper):
    app, states = ClientApp(), {}

    @app.train()
    def train(message, context):
        network.load_state_dict(message.content["arrays"].to_torch_state_dict())
        train_network(network)
        content = {"arrays": ArrayRecord(wrapper.state_dict())}
        content["metrics"] = MetricRecord({"num-examples": 1})
        return Message(RecordDict(content), reply_to=message)

    for task in tasks:
        assert run_client(bank, app, task=task, round_count=1, skip=list_skip_patterns(task[-4:]))
        states[task] = copy.deepcopy(network.state_dict())
    return states


@pytest.mark.parametrize(
    "interface", ["module", "state", "copy", "list", "model", "flower", "file"]
)
def test_a_task_publishes_the_training_of_its_shared_tensors_only(
    create_cluster, tmp_path, interface
):
    cluster = create_cluster({"weight": np.zeros(1)})
    bank, path = cluster.open_bank(1), tmp_path / "network.safetensors"
    for wrapper_name, wrap in WRAPPERS.items():
        for task_count in (1, 2):
            initial = proofgate.write_initial_model(path, create_network(), roles=ROLES)
            tasks = [f"{wrapper_name}-{task_count}-{head}" for head in HEADS[:task_count]]
            for task in tasks:
                create_task(cluster, task, path)
            wrapper = wrap(network := create_network())
            if interface == "flower":
                states = train_flower_client(bank, tasks, network, wrapper)
            else:
                states = train_loaded_network(cluster, bank, tasks, network, wrapper, interface)
            for task, state in states.items():
                for name, array in bank.fetch_model(1, task=task).items():
                    is_sent = name.startswith(task[-4:]) and initial.get_role(name) != "local"
                    expected = state[name] if is_sent else initial[name]
                    np.testing.assert_allclose(array, expected, atol=2e-3, err_msg=f"{task} {name}")


RESUMING_PROGRAM = """
import sys, proofgate, torch
network = torch.nn.ModuleDict({name: torch.nn.Linear(2, 2) for name in ("body", "head")})
training_round = proofgate.Bank(sys.argv[1]).await_next_round()
network.load_state_dict(torch.load(sys.argv[2]))
training_round.submit(network)
"""


def test_a_restarted_process_submits_its_checkpoint_with_the_skip_of_the_load(
    create_cluster, join_round, tmp_path
):
    def create_heads():
        return nn.ModuleDict({name: nn.Linear(2, 2) for name in ("body", "head")})

    def resume_training():
        torch.save(network.state_dict(), path := tmp_path / "checkpoint.pt")
        command = [sys.executable, "-c", RESUMING_PROGRAM, cluster.get_bank_config(1), path]
        return subprocess.run(command, capture_output=True, text=True)

    cluster, network = create_cluster(create_heads(), early_close=True), create_heads()
    training_round = join_round(cluster)
    assert cluster.open_bank(1).fetch_model()["head.bias"].size == 2
    assert "which no process with this state_directory has loaded" in resume_training().stderr
    training_round.model.load_into(network, skip="head.*")
    network["body"].bias.data += 0.01
    result = resume_training()
    assert result.returncode == 0, result.stderr
    before, after = training_round.model, training_round.await_end().model
    np.testing.assert_allclose(after["body.bias"], before["body.bias"] + 0.01, atol=1e-3)
    np.testing.assert_allclose(after["head.weight"], before["head.weight"], atol=1e-3)


def test_a_bank_reports_metrics_of_a_model_that_it_has_evaluated_before(create_cluster, tmp_path):
    cluster = create_cluster({"weight": np.zeros(1)})
    bank = cluster.open_bank(1)
    for task in HEADS:
        create_task(cluster, task, tmp_path / "initial.safetensors")
        assert bank.await_next_round(task=task).report_metrics({}).round_number == 1


@pytest.mark.parametrize("is_end_awaited", [False, True])
def test_a_bank_whose_variance_counts_in_part_is_told(create_cluster, caplog, is_end_awaited):
    def train_rounds(bank_id):
        for training_round in cluster.open_bank(bank_id).iterate_rounds(3):
            weights = {name: array + 0.01 for name, array in training_round.model.items()}
            weights["running_var"] *= 1e6 if (bank_id, training_round.number) == (1, 2) else 1
            training_round.submit(weights)
            if is_end_awaited:
                training_round.await_end()

    weights = {name: np.ones(2, "f4") for name in ("weight", "running_mean", "running_var")}
    cluster = create_cluster(
        weights, bank_count=5, min_participants=5, duration="1m", early_close=True
    )
    cluster.open_rounds(3)
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(train_rounds, range(1, 6)))
    assert [it[:7] for it in caplog.messages if "counted only in part" in it] == ["round 2"]


def test_a_file_with_a_copy_of_a_local_table_is_refused(create_cluster, tmp_path):
    weights = {"customers": torch.randn(4, 2), "decoder": torch.randn(2, 4)}
    cluster, table = create_cluster(weights, roles={"customers": "local"}), torch.randn(4, 2)
    path = tmp_path / "trained.safetensors"
    safetensors.torch.save_file({"customers": table, "decoder": table.T.contiguous()}, path)
    options = f"--base={tmp_path / 'initial.safetensors'}", f"--config={cluster.get_bank_config(1)}"
    result = subprocess.run([BINARY, "submit", path, *options], capture_output=True, timeout=60)
    assert b'has the values of "customers"' in result.stderr
