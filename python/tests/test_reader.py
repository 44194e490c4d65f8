from concurrent.futures import ThreadPoolExecutor

import numpy as np
import promote_model
import proofgate
import pytest


def test_a_reader_follows_a_tag_and_verifies_offline(create_cluster, tmp_path):
    cluster = create_cluster({"weight": np.ones(2, np.float32)})
    reader = proofgate.Reader(cluster.get_bank_config(1))
    for tag, expected in [("production", "no model is promoted"), ("a b", "expected 1 to 64")]:
        with pytest.raises(proofgate.ProofgateError, match=expected):
            reader.fetch_model(tag)

    models = reader.iterate_models("production")
    with ThreadPoolExecutor() as pool:
        for number in (1, 2):
            waiting = pool.submit(next, models)
            cluster.operate("promote", 0, "--tag", "candidate")
            assert not waiting.done()
            cluster.operate("promote", 0, "--tag", "production")
            promoted = waiting.result()
            assert (promoted.number, promoted.approvers) == (number, ["operator-1"])

    path, consortium_path = tmp_path / "model", cluster.directory / "consortium.toml"
    with pytest.raises(proofgate.ConfigurationError, match="not a URL"):
        promoted.save("s3://bucket/model")
    promoted.save(path)
    loaded = proofgate.PromotedModel.load(path, "production", consortium_path)
    assert loaded.model["weight"].tolist() == [1, 1]
    with pytest.raises(proofgate.ConfigurationError, match='expected "candidate"'):
        proofgate.PromotedModel.load(path, "candidate", consortium_path)
    proofgate.write_initial_model(path, {"weight": np.zeros(2, np.float32)})
    with pytest.raises(proofgate.ConfigurationError, match="but the promoted model has"):
        proofgate.PromotedModel.load(path, "production", consortium_path)


def test_the_example_serves_the_best_round(run_clock, tmp_path):
    promoted = promote_model.run_example(tmp_path)
    assert promoted.round_number == 1
    np.testing.assert_allclose(promoted.model["weight"], promote_model.TARGET / 2, atol=0.01)
