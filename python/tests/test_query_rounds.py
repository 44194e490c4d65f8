"""Queries keep their promises through surplus rounds, aborts, new policies and private tasks."""

import json
import subprocess
from contextlib import ExitStack
from datetime import timedelta

import numpy as np
import proofgate
import pytest
from local_cluster import BINARY
from query_cluster import POLICY, TIMEOUT_SECONDS, QueryCluster, start_thread

RECORDS = {"x": range(100), "z": [0, 99] * 50, "y": np.arange(100) > 60}
STUMP = {"label": "y", "tree_count": 1, "max_depth": 1, "features": [{"name": "x", "cuts": [50]}]}


def test_a_round_after_the_end_of_a_training_asks_nothing(create_cluster):
    cluster = QueryCluster(create_cluster)
    cluster.answer_training(cluster.start_training(STUMP), RECORDS)
    cluster.operate("resume", "--rounds=1", "--task=trees")
    assert cluster.banks[0].await_next_round(task="trees").number == 3
    config = cluster.bank_configs[0]
    config.write_text(config.read_text().replace("[timeouts]", '[timeouts]\nround = "2s"'))
    with pytest.raises(proofgate.ServiceTimeoutError):
        proofgate.trees.answer(proofgate.Bank(config), RECORDS)

    # Round time stands still, so the next training must end that round, and the unlimited resume.
    cluster.operate("resume", "--task=trees")
    training = cluster.start_training(STUMP | {"features": [{"name": "z", "cuts": [50]}]})
    assert cluster.answer_training(training, RECORDS).feature_names == ["z"]


def test_aborts_cost_a_training_nothing(create_cluster):
    cluster = QueryCluster(create_cluster, policy=POLICY + "epsilon = 1\n")
    training = cluster.start_training(STUMP)
    first_answer = start_thread(proofgate.trees.answer, cluster.banks[0], RECORDS)
    state_directory, saved_answers = cluster.bank_configs[0].parent / "state", set()
    for round_number in 1, 2, 3:
        cluster.await_receipt(0, round_number)
        saved_answers.update(path.read_bytes() for path in state_directory.glob("*/level-*.bin"))
        cluster.operate("abort", round_number, "--reason=test", "--task=trees")
    second_answer = start_thread(proofgate.trees.answer, cluster.banks[1], RECORDS)
    for future in first_answer, second_answer, training:
        future.result(TIMEOUT_SECONDS)
    assert len(saved_answers) == 1 and not any(state_directory.glob("*/level-*.bin"))


def begin_training(cluster, *options):
    """Order a training, answer its first round as bank 1, and kill both commands."""
    (specification := cluster.directory / "trees.toml").write_text(
        'label = "y"\ntree_count = 1\nmax_depth = 1\nfeatures = [{ name = "x", cuts = [50] }]'
    )
    rows = "".join(f"{x},{int(y)}\n" for x, y in zip(RECORDS["x"], RECORDS["y"], strict=True))
    (records := cluster.directory / "records.csv").write_text("x,y\n" + rows)
    with ExitStack() as stack:
        for config, arguments in [
            (
                cluster.operator_config,
                ["operator", "query", "trees", specification, *options],
            ),
            (cluster.bank_configs[0], ["answer", records, "--trees=trees.json"]),
        ]:
            command = [BINARY, *arguments, f"--config={config}"]
            process = stack.enter_context(subprocess.Popen(command, cwd=cluster.directory))
            stack.callback(process.kill)
        cluster.await_receipt(0, 1)


def stop_training(cluster):
    """Pause the task, and run round time until its round has ended with too few banks."""
    first_round = cluster.banks[1].await_next_round(task="trees")
    cluster.operate("pause", "--task=trees")
    first_round.await_end()


@pytest.mark.parametrize("has_successor", [False, True])
def test_a_running_training_reserves_its_budget_until_it_is_stopped(create_cluster, has_successor):
    cluster = QueryCluster(create_cluster, policy=POLICY + "epsilon = 1.3\n")
    begin_training(cluster)
    asking = cluster.start_stats("columns.x.range = [0, 100]")

    def expect_refusal():
        with pytest.raises(proofgate.QueryError, match='reserved for .* the task "trees"'):
            start_thread(cluster.banks[0].answer_query, RECORDS).result(TIMEOUT_SECONDS)

    # The aborts use up both ordered rounds, and the task pauses by itself.
    for _ in range(2):
        training_round = cluster.banks[1].await_next_round(task="trees")
        expect_refusal()
        cluster.operate("abort", training_round.number, "--reason=test", "--task=trees")
        training_round.await_end()
    expect_refusal()
    if has_successor:
        cluster.start_training(STUMP | {"name": "later"})
        assert cluster.banks[1].await_next_round(task="trees").number == 3
    else:
        cluster.operate("pause", "--task=trees")
    cluster.answer_stats(asking, RECORDS)


def test_a_training_pins_its_banks_only_while_a_sum_may_be_known(create_cluster):
    cluster = QueryCluster(create_cluster, bank_count=3)
    begin_training(cluster, "--duration=2s")
    training = cluster.start_training(STUMP | {"name": "fewer"}, banks=[1, 2], task="queries")

    def start_answer(bank, task="queries"):
        return start_thread(proofgate.trees.answer, bank, RECORDS, task=task)

    # The other banks could still complete the open round.
    with pytest.raises(proofgate.QueryError, match="allow_changed_banks"):
        start_answer(cluster.banks[0]).result(TIMEOUT_SECONDS)
    stop_training(cluster)
    for future in [*map(start_answer, cluster.banks[:2]), training]:
        future.result(TIMEOUT_SECONDS)

    # The first training now differs from one with sums.
    cluster.operate("resume", "--task=trees")
    with pytest.raises(proofgate.QueryError, match="allow_changed_banks"):
        start_answer(cluster.banks[0], "trees").result(TIMEOUT_SECONDS)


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
    expect_refusal(start_thread(cluster.operate, "enroll", "--banks=3", "--task=queries"))
    cluster.operate("enroll", "--banks=3", "--task=wire")
    cluster.operate("enroll", "--banks=3", "--task=queries")


def test_no_bank_clamps_its_sums_below_its_own_floor(create_cluster):
    cluster = QueryCluster(create_cluster)
    asking = cluster.start_stats("max_records = 200\ncolumns.x.range = [0, 100]")
    training = cluster.start_training(STUMP | {"max_records": 200})
    for answer in proofgate.Bank.answer_query, proofgate.trees.answer:
        with pytest.raises(proofgate.QueryError, match="max_records_floor"):
            start_thread(answer, cluster.banks[0], RECORDS).result(30)
    for config in cluster.bank_configs:
        config.write_text(config.read_text() + "max_records_floor = 200\n")
    cluster.answer_stats(asking, RECORDS)
    cluster.answer_training(training, RECORDS)


def answer_queries(bank):
    for query in bank.iterate_queries():
        query.answer_vector([query.specification["parameters"]], sensitivity=1)


def test_concurrent_queries_take_one_round_each(create_cluster):
    """Round time stands still, so a round without a query would never end."""
    cluster = QueryCluster(create_cluster)
    # All are opened before the task exists.
    tasks = [proofgate.QueryTask(cluster.operator_config, dimension=16) for _ in range(4)]
    loops = [start_thread(answer_queries, bank) for bank in cluster.banks]
    options = {"max_value": 99, "sensitivity": 1, "exact": True}
    for values in [1, 2, 3, 3], [4, 5, 5, 1]:
        askings = [
            start_thread(task.sum_vectors, 1, parameters=value, **options)
            for task, value in zip(tasks, values, strict=True)
        ]
        sums = [asking.result(TIMEOUT_SECONDS) for asking in askings]
        assert [it.values for it in sums] == [[2 * value] for value in values]
    assert max(it.round_number for it in sums) == 5
    cluster.operate("task", "finish", "queries")
    for loop in loops:
        loop.result(TIMEOUT_SECONDS)


def test_a_new_duration_undoes_no_other_setting(create_cluster):
    cluster = QueryCluster(create_cluster)
    cluster.answer_stats(cluster.start_stats("columns.x.range = [0, 100]"), RECORDS)
    task = proofgate.QueryTask(cluster.operator_config, duration=timedelta(seconds=77))
    (path := cluster.directory / "change.toml").write_text("min_participants = 2")
    cluster.operate("configure", path, "--task=queries")
    asking = start_thread(task.sum_vectors, 1, max_value=9, sensitivity=1)
    for bank in cluster.banks:
        bank.await_query().answer_vector([1], sensitivity=1)
    asking.result(TIMEOUT_SECONDS)
    settings = cluster.operate("settings", "--task=queries").splitlines()
    assert "min_participants = 2" in settings and 'duration = "1m 17s"' in settings
