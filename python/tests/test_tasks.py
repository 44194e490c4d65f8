import json
import os
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import proofgate
import pytest
import two_tasks
from flwr.client import NumPyClient
from local_cluster import BINARY
from proofgate.flower import run_client

GUIDE = (Path(__file__).parents[2] / "docs" / "tasks.md").read_text()


def read_blocks(language):
    return re.findall(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL)


def test_the_guide_runs_as_written(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster({"weight": np.zeros(5, np.float32)}, bank_count=4)
    proofgate.write_initial_model(tmp_path / "wire.safetensors", {"weight": np.ones(2, "f4")})
    environment = os.environ | {
        "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}",
        "PROOFGATE_CONFIG": str(cluster.directory / "operator" / "operator.toml"),
    }

    def run_script(script):
        options = {"cwd": tmp_path, "env": environment, "stdout": subprocess.PIPE, "text": True}
        return subprocess.run(["sh", "-ec", script], check=True, **options).stdout

    create, attach, finish = read_blocks("sh")
    assert "wire: running, 3 banks" in run_script(create)
    with pytest.raises(proofgate.UnknownTaskError, match='"wire" does not exist, or bank-4'):
        next(cluster.open_bank(4).iterate_rounds(task="wire"))
    # The script's own round is open before the change, and keeps its values.
    cluster.open_bank(2).await_next_round(task="wire")
    assert "\nlearning_rate = 0.1\nfile schema.json of 19 bytes" in run_script(attach)
    attached = json.loads(run_script("proofgate attachments --task wire --output files --json"))
    assert attached == {"round": 1, "settings": {"learning_rate": 0.5}, "files": ["schema.json"]}
    assert (tmp_path / "files" / "schema.json").read_text() == '["amount", "hour"]\n'

    calls = []

    def train(model, *arguments):
        calls.append(arguments)
        if len(calls) == 2:
            run_script(finish)
        cluster.operate("abort", len(calls), "--reason", "test", "--task", "wire")
        return model

    monkeypatch.setitem(sys.modules, "my_training", SimpleNamespace(train=train))
    monkeypatch.chdir(cluster.get_bank_config(1).parent)
    exec(read_blocks("python")[0], {})
    assert calls == [(["amount", "hour"], 0.5), (["amount", "hour"], 0.1)]
    with pytest.raises(proofgate.TaskFinishedError, match='"wire" is finished'):
        cluster.open_bank(2).await_next_round(task="wire")
    path, consortium_path = (
        tmp_path / "candidate.safetensors",
        cluster.directory / "consortium.toml",
    )
    loaded = proofgate.PromotedModel.load(path, "candidate", consortium_path, task="wire")
    assert loaded.model["weight"].tolist() == [1, 1]
    with pytest.raises(proofgate.ConfigurationError, match='expected "default"'):
        proofgate.PromotedModel.load(path, "candidate", consortium_path)

    configs = []

    class Client(NumPyClient):
        def fit(self, parameters, config):
            configs.append(dict(config))
            cluster.operate("abort", 1, "--reason", "test")
            return parameters, 1, {}

    cluster.operate("attach", "--set=epochs=3", "--set=loss=focal", "--set=shuffle=true")
    cluster.open_rounds(1)
    run_client(cluster.open_bank(3), Client(), round_count=1, train_config={"epochs": 1})
    assert configs == [{"epochs": 1, "loss": "focal", "shuffle": True, "server-round": 1}]


def test_the_example_trains_and_serves_a_second_model(run_clock, tmp_path):
    promoted = two_tasks.run_example(tmp_path)
    np.testing.assert_allclose(promoted.model["weight"], [0.15, -0.1], atol=0.01)
