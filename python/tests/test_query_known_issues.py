"""Open bugs of queries and trees. Each test states the behavior that a fix would give."""

import json

import numpy as np
import proofgate
import pytest
from query_cluster import POLICY, TIMEOUT_SECONDS, QueryCluster, start_thread

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)

RECORDS = {"x": range(100), "y": np.arange(100) > 60}
STUMP = {"label": "y", "tree_count": 1, "max_depth": 1, "features": [{"name": "x", "cuts": [50]}]}


def test_known_issue_two_results_do_not_reveal_the_bank_in_which_they_differ(
    create_cluster, run_clock
):
    cluster = QueryCluster(create_cluster, bank_count=3)
    specification, counts = "columns.x.categories = [1]", []
    for name, bank_count in ("all", 3), ("fewer", 2):
        asking = cluster.start_stats(specification, "--duration=1s", name=name)
        for bank in cluster.banks[:bank_count]:
            bank.answer_query({"x": np.ones(10_000 * bank.id)})
        with run_clock():
            result = json.loads(asking.result(TIMEOUT_SECONDS))
        counts.append(result["columns"]["x"]["categories"]["1"]["value"])
    assert abs(counts[0] - counts[1] - 30_000) > 1_000


def test_known_issue_a_feature_of_one_bank_does_not_reveal_its_share_of_labels(create_cluster):
    cluster = QueryCluster(create_cluster)
    features = [{"name": "country", "cuts": [1.5]}]
    training = cluster.start_training(STUMP | {"features": features, "learning_rate": 1})
    for bank, share in zip(cluster.banks, [0.4, 0.6], strict=True):
        columns = {"country": np.full(50_000, bank.id), "y": np.arange(50_000) < 50_000 * share}
        start_thread(proofgate.trees.answer, bank, columns)
    scores = training.result(TIMEOUT_SECONDS).inplace_predict(np.array([[1], [2]]))
    assert scores != pytest.approx([0.4, 0.6], abs=0.02)


def test_known_issue_a_training_without_a_bank_needs_its_consent(create_cluster):
    cluster = QueryCluster(create_cluster, bank_count=3)
    cluster.answer_training(cluster.start_training(STUMP), RECORDS)
    for config in cluster.bank_configs[:2]:
        config.write_text(config.read_text() + "allow_changed_banks = [3]\n")
    cluster.start_training(STUMP | {"name": "fewer"}, banks=[1, 2], task="queries")
    answers = [
        start_thread(proofgate.trees.answer, bank, RECORDS, task="queries")
        for bank in cluster.banks[:2]
    ]
    assert all(answer.exception(TIMEOUT_SECONDS) for answer in answers)


def test_known_issue_one_bank_cannot_spoil_a_result(create_cluster):
    cluster = QueryCluster(create_cluster)
    asking = cluster.start_stats("exact = true\ncolumns.x.range = [0, 100]")
    cluster.banks[0].answer_query({"x": np.ones(100)})
    # This bank invents its records.
    cluster.banks[1].answer_query({"x": np.full(100_000, 100)})
    assert json.loads(asking.result(TIMEOUT_SECONDS))["columns"]["x"]["mean"]["value"] < 60


def test_known_issue_a_lost_ledger_starts_no_new_budget(create_cluster):
    cluster = QueryCluster(create_cluster, policy=POLICY + "epsilon = 1\n")
    cluster.answer_stats(cluster.start_stats("columns.x.range = [0, 100]"), RECORDS)
    (cluster.bank_configs[0].parent / "state" / "bank-1.queries.json").unlink()
    cluster.start_stats("columns.x.range = [0, 100]", name="again")
    assert start_thread(cluster.banks[0].answer_query, RECORDS).exception(TIMEOUT_SECONDS)
