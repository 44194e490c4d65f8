import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pooled_statistics
import proofgate
import pytest
from local_cluster import BINARY
from sklearn.metrics import average_precision_score, roc_auc_score

GUIDE = (Path(__file__).parents[2] / "docs" / "queries.md").read_text()


def pool_transfers():
    banks = [pooled_statistics.generate_transfers(it) for it in pooled_statistics.BANK_IDS]
    columns = {name: np.concatenate([bank[name] for bank in banks]) for name in banks[0]}
    scores = pooled_statistics.predict_probabilities(pooled_statistics.WEIGHTS, columns["amount"])
    return columns, scores


def test_the_example_has_noise_and_states_its_error(tmp_path):
    statistics, evaluation = pooled_statistics.run_example(tmp_path)
    columns, scores = pool_transfers()
    assert "3 banks have answered, with noise for epsilon 1.000" in statistics
    row = re.search(r"mean +(\S+) \((\S+) to (\S+)\)", statistics)
    mean, low, high = map(float, row.groups())
    assert abs(mean - columns["amount"].clip(0, 1000).mean()) < 2 * (high - low) < 2
    area = evaluation["curves"]["roc_auc"]
    pooled = roc_auc_score(columns["is_fraud"], scores)
    assert abs(area["value"] - pooled) < area["high"] - area["low"] < 0.15
    assert len(ElementTree.parse(tmp_path / "curves.svg").findall(".//{*}polyline")) == 2


def test_exact_answers_match_the_pooled_data_and_bad_data_is_named(create_cluster, tmp_path):
    settings = {"early_close": True, "training": {"metrics.auc": [0, 1]}}
    cluster = create_cluster(pooled_statistics.WEIGHTS, bank_count=3, **settings)
    policy, specification = re.findall(r"```toml\n(.*?)```", GUIDE, re.DOTALL)
    policy = policy.replace('"stats"', '"stats", "vector"') + "allow_exact = true\n"
    for bank_id in pooled_statistics.BANK_IDS:
        with cluster.get_bank_config(bank_id).open("a") as config:
            config.write(policy)
    banks = [cluster.open_bank(it) for it in pooled_statistics.BANK_IDS]
    transfers = [pooled_statistics.generate_transfers(bank.id) for bank in banks]
    columns, scores = pool_transfers()
    (tmp_path / "spec.toml").write_text(f"exact = true\n{specification}")
    pool = ThreadPoolExecutor()

    asking = pool.submit(cluster.operate, "query", "stats", tmp_path / "spec.toml", "--json")
    for dataframe, expected in [
        ({"amount": [1]}, 'no column "channel"'),
        ({"amount": [1, "2"], "channel": ["web"] * 2}, "\"amount\" has '2' at index 1"),
        ({"amount": [1, 2], "channel": ["web", 7]}, '"channel" has 7 at index 1'),
        ({"amount": [[1]], "channel": ["web"]}, r"the shape \(1, 1\)"),
        ({"amount": [1, None], "channel": [None]}, '"channel" has 1 rows'),
    ]:
        with pytest.raises(proofgate.QueryError, match=expected):
            banks[0].answer_query(dataframe)
    for bank, dataframe in zip(banks, transfers, strict=True):
        assert bank.answer_query(dataframe).path.exists()
    result, amounts = json.loads(asking.result())["columns"], columns["amount"].clip(0, 5000)
    assert result["channel"]["other"]["value"] == np.sum(columns["channel"] == "branch")
    assert result["amount"]["deviation"]["value"] == pytest.approx(amounts.std(ddof=1), 1e-9)
    median = result["amount"]["quantiles"]["0.5"]["value"]
    assert median == pytest.approx(np.median(amounts), 0.01)

    cluster.operate("promote", 0, "--tag", "candidate")
    asking = pool.submit(cluster.operate, "evaluate", "--tag=candidate", "--exact", "--json")
    for bank, dataframe in zip(banks[:2], transfers, strict=False):
        query = bank.await_query()
        own_scores = pooled_statistics.predict_probabilities(query.model, dataframe["amount"])
        with pytest.raises(proofgate.QueryError, match="apply the sigmoid"):
            query.report_scores(dataframe["is_fraud"], own_scores + 1)
        query.report_scores(dataframe["is_fraud"], own_scores)
    own_scores = pooled_statistics.predict_probabilities(query.model, transfers[2]["amount"])
    rows = np.column_stack([own_scores, transfers[2]["is_fraud"]])
    np.savetxt(tmp_path / "scores.csv", rows, delimiter=",", header="score,label", comments="")
    config = ["--config", cluster.get_bank_config(3)]
    download = [BINARY, "model", "get", "--tag=candidate", "--output=candidate", *config]
    subprocess.run(download, cwd=tmp_path, check=True)
    command = [BINARY, "answer", "scores.csv", *config, "--model"]
    refused = subprocess.run([*command, "spec.toml"], cwd=tmp_path, capture_output=True, text=True)
    assert f"evaluates model {query.model.hash}, but --model is" in refused.stderr
    subprocess.run([*command, "candidate"], cwd=tmp_path, check=True)
    curves = json.loads(asking.result())["curves"]
    for name, compute in [("roc_auc", roc_auc_score), ("pr_auc", average_precision_score)]:
        assert curves[name]["value"] == pytest.approx(
            compute(columns["is_fraud"], scores), abs=1e-3
        )

    task = proofgate.QueryTask(cluster.directory / "operator" / "operator.toml")
    options = {"max_value": 2**62, "sensitivity": 1, "parameters": {"shift": 60}, "exact": True}
    asking = pool.submit(task.sum_vectors, 2, **options)
    (ledger_path,) = cluster.get_bank_config(1).parent.glob("state/bank-1.queries.json")
    ledger = ledger_path.read_bytes()
    ledger_path.write_bytes(ledger[:-1])
    with pytest.raises(proofgate.ConfigurationError, match="bank-1.queries.json"):
        banks[0].await_query().answer_vector([0, 0], sensitivity=1)
    ledger_path.write_bytes(ledger)
    for bank in banks:
        query = bank.await_query()
        with pytest.raises(proofgate.QueryError, match="dtype float64"):
            query.answer_vector([0.5, 1], sensitivity=1)
        shift = query.specification["parameters"]["shift"]
        query.answer_vector([bank.id << shift, -1], sensitivity=1)
    expected = proofgate.VectorSum([6 << 60, -3], 0, round_number=3, participant_count=3)
    assert asking.result() == task.sum_vectors(2, **options) == expected

    # A value of one digit has no randomness, so both tasks get equal updates of equal models.
    for name in ("queries", "trees"):
        task = proofgate.QueryTask(cluster.directory / "operator" / "operator.toml", task=name)
        asking = pool.submit(task.sum_vectors, 1, max_value=9, sensitivity=1, name=name, exact=True)
        for bank in banks:
            bank.await_query(task=name).answer_vector([2], sensitivity=1)
        assert asking.result().values == [6]

    cluster.open_rounds(1)
    rounds = [bank.await_next_round() for bank in banks]
    for training_round, value in zip(rounds, [0.5, 0.6, 1], strict=True):
        training_round.report_metrics({"auc": value})
    end = rounds[0].await_end()
    assert end.report.metrics["auc"] == pytest.approx(0.7, abs=1e-3)
    assert end.model == rounds[0].model
