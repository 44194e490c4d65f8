"""The code of the bank guide and the example run as written."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import federated_credit
import federation
import numpy as np
import proofgate
import pytest
import safetensors.torch
import torch
from credit_data import generate_table, load_table
from flwr.app import Message
from flwr.clientapp import ClientApp
from local_cluster import BINARY
from scripted_bank import SUBMISSION_ERRORS, ScriptedBank

ROOT = Path(__file__).parents[2]


def read_guide_blocks(language):
    guide = (ROOT / "docs" / "bank-guide.md").read_text()
    return re.findall(rf"```{language}\n(.*?)```", guide, re.DOTALL)


def enroll_bank(cluster, directory):
    """Run the guide's commands for a key and a certificate, with only Python on the path."""

    def run_script(script):
        environment = {"PATH": str(Path(sys.executable).parent)}
        options = {"cwd": directory, "env": environment, "capture_output": True, "text": True}
        return subprocess.run(["/bin/sh", "-ec", script], **options)

    _, request, install = read_guide_blocks("sh")
    authority = cluster.directory / "ca"
    assert run_script(request).returncode == 0
    sign = [BINARY, "ca", "sign", "--authority", authority, "--role=bank", "--output=."]
    subprocess.run([*sign, "bank-17.csr"], cwd=directory, check=True)
    for script, expected in [
        (install, "error: ca.crt: No such file"),
        ("python -m proofgate identity request 17", 'found "17"'),
    ]:
        result = run_script(script)
        assert result.returncode == 1 and expected in result.stderr
    shutil.copy(authority / "ca.crt", directory)
    assert run_script(install).stdout.startswith("bank-17, key ")
    assert run_script("python -m proofgate identity show").stdout.startswith("bank-17, key ")
    cluster.operate("enroll", directory / "bank-17.crt")


def test_the_bank_guide_leads_to_receipts(create_cluster, tmp_path, monkeypatch, capsys):
    network = torch.nn.Linear(1, 1)
    initial_bias = network.bias.item()
    cluster = create_cluster(network.state_dict())
    shutil.copy(cluster.directory / "consortium.toml", tmp_path)
    enroll_bank(cluster, tmp_path)
    (tmp_path / "bank.toml").write_text(read_guide_blocks("toml")[0])
    app = ClientApp()
    app.train()(lambda message, context: Message(message.content, reply_to=message))
    training = SimpleNamespace(network=network, train=lambda network: network.bias.data.add_(0.1))
    monkeypatch.setitem(sys.modules, "my_training", training)
    monkeypatch.setitem(sys.modules, "my_flower_app", SimpleNamespace(app=app))
    monkeypatch.chdir(tmp_path)

    for block, round_count in zip(read_guide_blocks("python"), (3, 1), strict=True):
        cluster.open_rounds(round_count)
        exec(block, {})
    assert len(list(tmp_path.glob("state/*/receipts/round-*.json"))) == 4
    assert "round 1: receipt" in capsys.readouterr().out
    bias = safetensors.torch.load_file("model.safetensors")["bias"].item()
    assert abs(bias - initial_bias - 0.3) < 1e-3


@pytest.mark.parametrize("path", ["README.md", "docs/bank-guide.md"])
def test_the_documented_loop_continues_after_any_failed_submission(path, monkeypatch, tmp_path):
    network = torch.nn.Linear(1, 1)
    model = proofgate.write_initial_model(tmp_path / "initial", network)
    bank = ScriptedBank(model, [*SUBMISSION_ERRORS, proofgate.InvalidTensorError("NaN")])
    training = SimpleNamespace(network=network, train=lambda network: None)
    monkeypatch.setitem(sys.modules, "my_training", training)
    monkeypatch.setattr(proofgate, "Bank", lambda config_path: bank)
    monkeypatch.chdir(tmp_path)
    block = re.findall(r"```python\n(.*?)```", (ROOT / path).read_text(), re.DOTALL)[0]
    exec(block, {"proofgate": proofgate, **vars(training)})
    assert len(bank.submissions) == len(SUBMISSION_ERRORS) + 2


@pytest.mark.parametrize("example", [federation, federated_credit])
def test_an_example_trains_again_after_an_aborted_round(example, monkeypatch):
    submit, submitted = proofgate.Round.submit, []

    def refuse_first_submission(training_round, weights):
        state = weights.state_dict() if example is federation else weights
        submitted.append(np.array(state["0.weight"].tolist()))
        if len(submitted) == 1:
            raise proofgate.RefusedError("body missing", "body_missing")
        return submit(training_round, weights)

    monkeypatch.setattr(proofgate.Round, "submit", refuse_first_submission)
    if example is federation:
        network = torch.nn.Sequential(torch.nn.Linear(1, 1))

        def train(index, seed):
            network[0].weight.data += np.random.default_rng(seed).normal(0, 0.01)

        results = federation.train_on_cluster([network], train, 1, 3)
    else:
        table, options = generate_table(100), SimpleNamespace(rounds=1, round_seconds=3)
        model = federated_credit.create_weights(table.features.shape[1], 0)
        scenario = federated_credit.SCENARIOS["default"]
        results = federated_credit.train_on_cluster(scenario, model, [table], 0, options)
    assert len(list(results)) == 1
    assert len({weights.tobytes() for weights in submitted}) == len(submitted) >= 2


def test_the_example_matches_plain_fedavg_on_synthetic_rows(tmp_path):
    command = [
        sys.executable,
        ROOT / "examples" / "federated_credit.py",
        "--banks=10",
        "--rounds=3",
    ]
    command += [f"--scenario={name}" for name in ("plain_equal", "default", "plain_sign_flip")]
    command += ["--round-seconds=6", "--plot", tmp_path / "plot.png"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    plain, private, _ = (line.split(" | ") for line in output.splitlines()[3:])
    assert abs(float(plain[1]) - float(private[1])) < 0.001 and float(private[1]) > 0.55
    assert private[-1] == "30 |"
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


def run_example(name, *arguments):
    """Return the cells of each row of the table that the example prints."""
    command = [sys.executable, ROOT / "examples" / name, "--banks=2", *arguments]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [line.strip("| ").split(" | ") for line in output.splitlines()[2:]]


def test_the_published_batch_norm_model_matches_plain_fedavg():
    rows = run_example("batch_norm_credit.py", "--rounds=2")
    roc_aucs = [float(row[2].split(", ")[-1]) for row in rows]
    np.testing.assert_allclose(roc_aucs[1::2], roc_aucs[::2], atol=0.005)
    assert len(roc_aucs) == 4 and min(roc_aucs) > 0.6


def test_the_flower_example_learns_and_reports_its_metric():
    ((_, plain, published, clipped_count, metric),) = run_example("flower_digits.py", "--rounds=1")
    assert abs(float(published) - float(plain)) < 0.02 and clipped_count == "0"
    assert float(published) > float(metric)


def test_a_cluster_learns_despite_an_attacker_that_destroys_fedavg():
    def compute_roc_auc(method):
        command = [sys.executable, ROOT / "examples" / "unequal_banks.py", f"--method={method}"]
        command += ["--sizes=5x20000", "--attacker=4", "--rounds=3", "--round-seconds=20"]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        roc_auc, _, missed_count = output.splitlines()[2].strip("| ").split(" | ")
        assert missed_count == "0", "a bank missed a round of 20 s"
        return float(roc_auc)

    assert compute_roc_auc("fedavg") < 0.6 < compute_roc_auc("cluster")


def test_opacus_defeats_the_attack_on_embeddings():
    without_noise, with_noise = run_example("private_credit.py", "--rounds=2")
    assert min(map(float, without_noise[3:])) > 0.85 and max(map(float, with_noise[3:])) < 0.6
    assert float(with_noise[1]) < 2


def test_a_csv_file_from_a_spreadsheet_loads(tmp_path):
    (tmp_path / "rows.csv").write_bytes(b'\xef\xbb\xbfID,amount,label\r\n1,"2.5",0\r\n2,4,1\r\n')
    table = load_table(tmp_path / "rows.csv")
    np.testing.assert_array_equal(table.features, [[2.5], [4]])
    np.testing.assert_array_equal(table.labels, [0, 1])
