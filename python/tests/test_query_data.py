"""Queries and trees give the numbers of pandas and XGBoost, whatever holds the records."""

import json
import re
import subprocess
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import proofgate
import pyarrow as pa
import pytest
import xgboost
from local_cluster import BINARY
from query_cluster import TIMEOUT_SECONDS, QueryCluster, start_thread

RATES, CHANNELS = [0.1, None, 0.3, 0.1], ["web", None, "atm", "web"]
RATE_COLUMNS = [
    *(pd.Series(RATES, [5, 5, 1, 0], it) for it in ("float16", "float32", "Float32", "category")),
    pd.Series(RATES, dtype="float32[pyarrow]"),
    pd.Series(RATES, dtype="float32").astype("category"),
    pl.Series(RATES, dtype=pl.Float32),
    pa.chunked_array([pa.array(RATES, pa.float32())]),
    pa.chunked_array([pa.array(RATES).dictionary_encode()]),
    np.ma.array([0.1, 0.1, 0.3, 0.1], np.float32, mask=[0, 1, 0, 0]),
    [np.float32(0.1), pd.NA, 0.3, Decimal("0.1")],
]
CHANNEL_COLUMNS = [
    *(pd.Series(CHANNELS, dtype=it) for it in ("str", "string", "object", "category")),
    *(pl.Series(CHANNELS, dtype=it) for it in (pl.String, pl.Categorical)),
    pa.chunked_array([pa.array(CHANNELS).dictionary_encode()]),
    pa.chunked_array([pa.array(CHANNELS, pa.string_view())]),
]


@pytest.fixture
def cluster(create_cluster):
    return QueryCluster(create_cluster)


def test_every_dtype_is_counted_exactly_or_refused(cluster):
    dataframe, specification = {}, "exact = true\n"
    for category, columns in [(0.1, RATE_COLUMNS), ("web", CHANNEL_COLUMNS)]:
        for index, column in enumerate(columns):
            dataframe[name := f"{category} {index}"] = column
            specification += f'columns."{name}".categories = [{category!r}]\n'
    names = list(dataframe)
    dataframe |= {"share": RATE_COLUMNS[1], "id": np.array([2**53 - 1, 2**53, 2**53 + 1, 2**62])}
    specification += (
        f"columns.share.range = [0, 0.3]\ncolumns.id.categories = [{2**53 - 1}, 1e7, 10000000.1]\n"
    )
    dataframe["long"] = pd.Series([2**60 + 1, 2**60, None, 7], dtype="Int64")
    specification += f"columns.long.categories = [7, {2**60 + 1}]\n"
    dataframe["cents"] = np.array([-0.01, 0.01, 0.01, 25], np.float32)
    specification += "columns.cents = { range = [-1, 100000], quantiles = [0, 0.5] }\n"
    asking = cluster.start_stats(specification)
    result = cluster.answer_stats(asking, dataframe)
    quantiles = [it["value"] for it in result["cents"]["quantiles"].values()]
    assert quantiles == pytest.approx([-0.01, 0.01], rel=0.01)
    for name in names:
        counts = (
            *result[name]["categories"].values(),
            result[name]["other"],
            result[name]["missing"],
        )
        assert [count["value"] for count in counts] == [4, 2, 2], name
    assert result["share"]["above_range"]["value"] == 0
    assert result["id"]["categories"][str(2**53 - 1)]["value"] == 2
    counts = {name: count["value"] for name, count in result["long"]["categories"].items()}
    assert counts == {"7": 2, str(2**60 + 1): 2}

    asking = cluster.start_stats(specification, name="again")
    with pytest.raises(proofgate.QueryError, match='"long" .* a float loses digits'):
        cluster.banks[0].answer_query(dataframe | {"long": dataframe["long"].astype(float)})
    for column, expected in [
        (
            np.ones(4, np.float32),
            "float32, in which the query's 10000000.0 and 10000000.1 are equal",
        ),
        ([np.timedelta64(1, "ns")] * 4, "timedelta64.* at index 0; expected a number"),
        (pl.Series([1] * 4, dtype=pl.Int128), "cannot be converted"),
        (pl.Series([{"a": 1}] * 4), "shape"),
    ]:
        with pytest.raises(proofgate.QueryError, match=f'column "id" .*{expected}'):
            cluster.banks[0].answer_query(dataframe | {"id": column})
    cluster.answer_stats(asking, dataframe)


def test_a_masked_value_of_a_vector_is_refused(cluster):
    task = proofgate.QueryTask(cluster.operator_config)
    asking = start_thread(task.sum_vectors, 2, max_value=9, sensitivity=1, exact=True)
    with pytest.raises(proofgate.QueryError, match="1 missing values"):
        cluster.banks[0].await_query().answer_vector(
            np.ma.array([1, 2], mask=[0, 1]), sensitivity=1
        )
    for bank in cluster.banks:
        bank.await_query().answer_vector(pl.Series([1, 2]), sensitivity=1)
    assert asking.result(TIMEOUT_SECONDS).values == [2, 4]


STUMPS = {"label": "y", "exact": True, "tree_count": 2, "max_depth": 2, "learning_rate": 1}


def test_a_categorical_feature_is_refused(cluster):
    dataframe = pd.DataFrame({"x": [5411, 7995] * 50, "y": [0, 1] * 50}, dtype="category")
    training = cluster.start_training(STUMPS | {"features": [{"name": "x", "cuts": [6000]}]})
    for table in dataframe, pa.Table.from_pandas(dataframe):
        answer = start_thread(proofgate.trees.answer, cluster.banks[0], table)
        with pytest.raises(proofgate.QueryError, match=r'"x" has a categorical .* astype\(float\)'):
            answer.result(30)
    dataframe = dataframe.astype({"x": float})
    scores = cluster.answer_training(training, dataframe).inplace_predict(dataframe[["x"]])
    assert scores == pytest.approx(dataframe["y"].to_numpy(float), abs=0.1)


def test_extreme_features_score_as_their_bins(cluster):
    limit = float(np.finfo(np.float32).max)
    values = np.array([np.nan, -np.inf, -1e300, -limit, 0.1, 0.9, limit, 1e300, np.inf])
    x, z = np.meshgrid(np.tile(values, 10), [0, 1])
    columns = {"x": x.ravel(), "z": z.ravel()}
    columns["y"] = np.isnan(columns["x"]) & (columns["z"] == 1)
    features = [{"name": name, "cuts": [0.3]} for name in "xz"]
    training = cluster.start_training(STUMPS | {"features": features})
    booster = cluster.answer_training(training, columns)
    for dump in booster.get_dump(dump_format="json"):
        json.loads(dump)
    for model in booster, type(booster)(model_file=booster.save_raw("json")):
        scores = model.inplace_predict(pd.DataFrame(columns)[["x", "z"]])
        assert np.array_equal(scores > 0.5, columns["y"])
        assert len(set(scores[~np.isnan(columns["x"])])) == 1
    data = xgboost.DMatrix(pd.DataFrame({"x": [np.nan, 0.1], "z": [1, 1]}))
    shap_sums = booster.predict(data, pred_contribs=True).sum(1)
    assert shap_sums == pytest.approx(booster.predict(data, output_margin=True), abs=1e-4)


def test_xgboost_reads_the_model_without_the_locale(cluster):
    """It parses more than 9 digits with `strtof`, which a decimal comma in the locale stops."""
    specification = cluster.directory / "trees.toml"
    specification.write_text(
        'label = "y"\nexact = true\ntree_count = 1\nfeatures = [{ name = "x", cuts = [0.3] }]'
    )
    asking = start_thread(cluster.operate, "query", "trees", specification, "--json")
    columns = {"x": [0, 1] * 50, "y": [0, 1] * 50}
    for answer in [start_thread(proofgate.trees.answer, bank, columns) for bank in cluster.banks]:
        answer.result(TIMEOUT_SECONDS)
    numbers = []
    json.loads(
        asking.result(TIMEOUT_SECONDS), parse_float=numbers.append, parse_constant=pytest.fail
    )
    assert all(re.fullmatch(r"-?\d(\.\d{1,8})?E-?\d+", number) for number in numbers), numbers
    assert "3E-1" in numbers


def run_answer(cluster, bank_index, text):
    (path := cluster.directory / "records.csv").write_bytes(text.encode())
    command = [BINARY, "answer", path, "--config", cluster.bank_configs[bank_index]]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_the_command_reads_every_row_or_names_the_line(cluster):
    asking = cluster.start_stats('exact = true\ncolumns.x.categories = ["web"]')
    assert "line 3 has a cell that" in run_answer(cluster, 0, 'x,memo\nweb,\nweb,"a\nweb,\n').stderr
    for bank_index, text in enumerate(["x\r\nweb\r\n\r\nNaN\r\n", "id;x\n1;web\n2;NA\n3;\n"]):
        assert "answering from 3 rows" in run_answer(cluster, bank_index, text).stdout
    result = json.loads(asking.result(TIMEOUT_SECONDS))["columns"]["x"]
    assert (result["categories"]["web"]["value"], result["missing"]["value"]) == (2, 4)


def test_the_command_names_the_option_that_an_evaluation_needs(cluster):
    cluster.operate("promote", 0, "--tag=candidate")
    asking = start_thread(cluster.operate, "evaluate", "--tag=candidate")
    assert "which needs --model" in run_answer(cluster, 0, "label,score\n1,0.5\n").stderr
    for bank in cluster.banks:
        bank.await_query().report_scores([0, 1] * 500, [0.1, 0.9] * 500)
    assert "2 banks have answered" in asking.result(TIMEOUT_SECONDS)
