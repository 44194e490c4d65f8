import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boosted_trees
import numpy as np
import proofgate
import pytest
import xgboost

GUIDE = (Path(__file__).parents[2] / "docs" / "trees.md").read_text()
FEATURES = ["amount", "hour", "account_age"]


def generate_records(bank_id):
    generator, row_count = np.random.default_rng(bank_id), 3_000 * bank_id
    amount, hour = generator.lognormal(4, 2, row_count), generator.integers(0, 24, row_count)
    age = np.where(generator.random(row_count) < 0.3, np.nan, generator.integers(0, 40, row_count))
    logits = np.log(amount) / 2 + (hour < 6) + np.isnan(age) + (age < 7) - 4
    labels = generator.logistic(size=row_count) < logits
    return {"amount": amount, "hour": hour, "account_age": age, "is_fraud": labels}


def test_the_example_learns_with_noise(tmp_path):
    federated_auc, pooled_auc = boosted_trees.run_example(tmp_path, ["--trees=5", "--epsilon=8"])
    assert federated_auc > pooled_auc - 0.05 > 0.6


def test_exact_trees_predict_as_pooled_xgboost_and_bad_input_is_named(create_cluster, tmp_path):
    cluster = create_cluster({"weight": np.zeros(1, np.float32)}, bank_count=3)
    config_path, path = cluster.directory / "operator" / "operator.toml", tmp_path / "trees.toml"
    policy, specification = re.findall(r"```toml\n(.*?)```", GUIDE, re.DOTALL)
    path.write_text(f"exact = true\n{specification}".replace("tree_count = 10", "tree_count = 4"))
    for malformed, options, expected in [
        ({"label": "y"}, {}, "missing field `features`"),
        ({"label": "y", "features": [], "max_depth": "3"}, {}, "max_depth"),
        (tmp_path / "missing.toml", {}, "missing.toml"),
        (path, {"banks": [1, 9]}, "bank 9, which is not enrolled"),
        (path, {"dimension": 100}, "its task has 100"),
    ]:
        with pytest.raises(proofgate.QueryError, match=expected):
            proofgate.trees.train(config_path, malformed, **options)
    for bank_id in (1, 3):
        with cluster.get_bank_config(bank_id).open("a") as config:
            config.write(policy + "allow_exact = true\n")
    banks = [cluster.open_bank(it) for it in (1, 3)]
    records, pool = [generate_records(bank.id) for bank in banks], ThreadPoolExecutor()

    training = pool.submit(proofgate.trees.train, config_path, path, banks=[1, 3])
    for dataframe, expected in [
        ({"amount": [1]}, 'no column "account_age"'),
        (records[0] | {"hour": [1]}, '"hour" has 1 rows'),
        (records[0] | {"is_fraud": records[0]["hour"]}, "expected the label 0 or 1"),
    ]:
        with pytest.raises(proofgate.QueryError, match=expected):
            proofgate.trees.answer(banks[0], dataframe)
    boosters = [*pool.map(proofgate.trees.answer, banks, records), training.result()]
    boosters.append(proofgate.trees.train(config_path, path))
    assert all(it.save_raw() == boosters[0].save_raw() for it in boosters)
    assert boosters[0].feature_names == FEATURES

    columns = {name: np.concatenate([it[name] for it in records]) for name in records[0]}
    features = np.column_stack([columns[name] for name in FEATURES])
    cuts = [np.geomspace(1, 1e4, 17)[1:-1], np.arange(2, 24, 2), [7, 30, 365]]
    bins = np.column_stack(list(map(np.digitize, features.T, cuts)))
    data = xgboost.DMatrix(np.where(np.isnan(features), np.nan, bins), columns["is_fraud"])
    parameters = {
        "objective": "binary:logistic",
        "max_depth": 3,
        "base_score": columns["is_fraud"].mean(),
    }
    expected = xgboost.train(parameters, data, 4).predict(data)
    assert boosters[0].inplace_predict(features) == pytest.approx(expected, abs=1e-4)
