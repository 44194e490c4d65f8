"""Queries keep their promises through surplus rounds, aborts, new policies and private tasks."""

import json
import subprocess
import time

import numpy as np
import proofgate
import pytest
from query_cluster import POLICY, TIMEOUT_SECONDS, QueryCluster, start_thread

RECORDS = {"x": range(100), "z": [0, 99] * 50, "y": np.arange(100) > 60}
STUMP = {"label": "y", "tree_count": 1, "max_depth": 1, "features": [{"name": "x", "cuts": [50]}]}


def await_receipt(cluster, bank_index, round_number):
    directory, deadline = cluster.bank_configs[bank_index].parent, time.monotonic() + 60
    while not any(directory.glob(f"state/*/receipts/round-{round_number}.json")):
        assert time.monotonic() < deadline, f"round {round_number} has no receipt"
        time.sleep(0.05)


def test_a_round_after_the_end_of_a_training_asks_nothing(create_cluster):
    cluster = QueryCluster(create_cluster)
    cluster.answer_training(cluster.start_training(STUMP), RECORDS)
    cluster.operate("resume", "--rounds=1", "--task=trees")
    assert cluster.banks[0].await_next_round(task="trees").number == 3
    config = cluster.bank_configs[0]
    config.write_text(config.read_text().replace("[timeouts]", '[timeouts]\nround = "2s"'))
    with pytest.raises(proofgate.ServiceTimeoutError):
        proofgate.trees.answer(proofgate.Bank(config), RECORDS)


def test_aborts_cost_a_training_nothing(create_cluster):
    cluster = QueryCluster(create_cluster, policy=POLICY + "epsilon = 1\n")
    training = cluster.start_training(STUMP)
    first_answer = start_thread(proofgate.trees.answer, cluster.banks[0], RECORDS)
    state_directory, saved_answers = cluster.bank_configs[0].parent / "state", set()
    for round_number in 1, 2, 3:
        await_receipt(cluster, 0, round_number)
        saved_answers.update(path.read_bytes() for path in state_directory.glob("*/level-*.bin"))
        cluster.operate("abort", round_number, "--reason=test", "--task=trees")
    second_answer = start_thread(proofgate.trees.answer, cluster.banks[1], RECORDS)
    for future in first_answer, second_answer, training:
        future.result(TIMEOUT_SECONDS)
    assert len(saved_answers) == 1 and not any(state_directory.glob("*/level-*.bin"))


def test_a_running_bank_follows_its_changed_policy(create_cluster):
    cluster = QueryCluster(create_cluster)
    asking = cluster.start_stats("exact = true\ncolumns.x.range = [0, 100]")
    query, config = cluster.banks[0].await_query(), cluster.bank_configs[0]
    text = config.read_text()
    config.write_text(text.replace("allow_exact = true", ""))
    with pytest.raises(proofgate.QueryError, match="allow_exact"):
        query.answer(RECORDS)
    config.write_text(text)
    assert cluster.answer_stats(asking, RECORDS)["x"]["count"]["value"] == 200


def test_no_outsider_reads_the_evaluation_of_a_further_task(create_cluster):
    cluster = QueryCluster(create_cluster, bank_count=3)
    model = cluster.directory.parent / "initial.safetensors"
    cluster.operate("task", "create", "wire", f"--model={model}", "--banks=1-2", "--paused")
    cluster.operate("promote", 0, "--tag=candidate", "--task=wire")

    def expect_refusal(future):
        with pytest.raises(subprocess.CalledProcessError) as caught:
            future.result(30)
        assert 'bank 3 is no member of the task "wire"' in caught.value.stderr

    evaluation = "evaluate", "--tag=candidate", "--task=wire", "--json"
    expect_refusal(start_thread(cluster.operate, *evaluation))
    asking = start_thread(cluster.operate, *evaluation, "--banks=1-2")
    for bank in cluster.banks[:2]:
        bank.await_query().report_scores([0, 1], [0.1, 0.9])
    assert json.loads(asking.result(TIMEOUT_SECONDS))["participant_count"] == 2
    expect_refusal(cluster.start_stats("columns.x.range = [0, 100]", "--banks=3"))
