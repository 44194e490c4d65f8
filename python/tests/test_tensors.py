"""Tensors as real training code produces them give the right model, or an error that names them."""

import hashlib
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import proofgate
import pytest
import safetensors.numpy
import torch
from local_cluster import start_cluster, write_settings

# Multiples of this step within the bounds are quantized exactly.
STEP = 2.0**-15
EXACT = {"scale": STEP, "coordinate_bound": 32767 * STEP, "l2_bound": 16.0}
WEIGHTS = {"bias": np.zeros(3, np.float32), "kernel": np.zeros((2, 3), np.float32)}


@pytest.fixture(scope="module")
def open_round(tmp_path_factory):
    directory = tmp_path_factory.mktemp("open_round")
    proofgate.write_initial_model(directory / "initial.safetensors", WEIGHTS)
    with start_cluster(
        directory, directory / "initial.safetensors", 1, {"duration": "1h"}
    ) as cluster:
        cluster.open_rounds(1)
        yield cluster.open_bank(1).await_next_round()


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"bias": np.array([0.1, np.nan, np.inf])}, '"bias" has the value NaN at flat index 1'),
        ({"bias": np.array([0, 0, -np.inf], np.float16)}, '"bias" has the value -inf'),
        ({"bias": torch.full((3,), torch.nan, dtype=torch.bfloat16)}, '"bias" has the value NaN'),
        ({"bias": np.array([1e300, 0, 0])}, '"bias" has the value 1e300'),
        ({"bias": None}, '"bias" is missing'),
        ({"extra": np.zeros(1)}, '"extra" is not in the model'),
        ({"kernel": np.zeros((3, 2))}, r'"kernel" has shape \[3, 2\], expected \[2, 3\]'),
        ({"bias": np.zeros(3, np.int64)}, '"bias" has dtype I64'),
        ({"bias": np.zeros(3, np.complex64)}, '"bias" cannot be read: its dtype is complex64'),
        ({"bias": {"nested": 1}}, '"bias" cannot be read: its dtype is object'),
        ({"bias": torch.zeros(3).to_sparse()}, '"bias" cannot be read'),
    ],
)
def test_an_invalid_tensor_is_named(open_round, change, message):
    weights = {name: value for name, value in (WEIGHTS | change).items() if value is not None}
    with pytest.raises(proofgate.InvalidTensorError, match=message):
        open_round.submit(weights)


@pytest.mark.parametrize("value", [None, "high", [0.5, 0.6], np.ones(2), torch.ones(2), 10**400])
def test_a_metric_that_is_no_number_is_named(open_round, value):
    with pytest.raises(proofgate.InvalidTensorError, match='metric "auc" is .*expected one number'):
        open_round.submit(WEIGHTS, {"auc": value})
    with pytest.raises(proofgate.InvalidTensorError, match="metrics is a list"):
        open_round.submit(WEIGHTS, [value])


def test_an_invalid_tensor_does_not_use_up_the_round(open_round):
    with pytest.raises(TypeError, match="expected a mapping"):
        open_round.submit(list(WEIGHTS.values()))
    with pytest.raises(ValueError, match='"kernel" is missing'):
        open_round.submit({"bias": WEIGHTS["bias"]})
    assert not open_round.submit(WEIGHTS).clipping.is_clipped


def test_every_dtype_layout_and_key_order_gives_the_same_values(create_cluster, join_round):
    values = np.arange(6, dtype=np.float32).reshape(2, 3) / 64
    tensor = torch.from_numpy(values)
    trained = {
        "transposed": values.T.copy().T,
        "strided": np.repeat(values, 2, axis=1)[:, ::2],
        "reversed": values[::-1].copy()[::-1],
        "big_endian": values.astype(">f4"),
        "f64": values.astype(np.float64),
        "f16": values.astype(np.float16),
        "list": values.tolist(),
        "torch_transposed": tensor.T.contiguous().T,
        "torch_bf16_transposed": tensor.bfloat16().T.contiguous().T,
        "torch_parameter": torch.nn.Parameter(tensor.double()),
    }
    cluster = create_cluster({name: 0 * values for name in sorted(trained)}, training=EXACT)
    training_round = join_round(cluster)
    training_round.submit(trained)
    model = training_round.await_end().model
    assert list(model) == sorted(trained)
    for name, array in model.items():
        np.testing.assert_array_equal(array, values, err_msg=name, strict=True)


def test_scalar_empty_and_single_element_shapes_stay_distinct(create_cluster, join_round):
    shapes = {"scalar": (), "empty": (0,), "single": (1,), "empty_matrix": (3, 0)}
    initial = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
    cluster = create_cluster(initial | {"counter": np.array(7)}, training=EXACT)
    training_round = join_round(cluster)
    with pytest.raises(
        proofgate.InvalidTensorError, match=r'"scalar" has shape \[1\], expected \[\]'
    ):
        training_round.submit(initial | {"scalar": np.zeros(1)})
    training_round.submit({name: array + 0.5 for name, array in initial.items()})
    model = training_round.await_end().model
    assert {name: array.shape for name, array in model.items()} == shapes | {"counter": ()}
    assert (model["scalar"], model["single"][0], model["counter"]) == (0.5, 0.5, 7)


def test_an_update_below_one_bfloat16_step_survives(create_cluster, join_round):
    network = torch.nn.Linear(1, 1, bias=False).bfloat16()
    torch.nn.init.ones_(network.weight)
    cluster = create_cluster(network.state_dict(), training=EXACT)
    bank = cluster.open_bank(1)
    training_round = join_round(cluster, bank)
    training_round.submit({"weight": training_round.model["weight"] + 4 * STEP})
    training_round.await_end()

    # The bfloat16 copy rounds the change away. Submitting it unchanged must not revert the model.
    training_round = join_round(cluster, bank)
    training_round.model.load_into(network)
    assert network.weight.item() == 1
    training_round.submit(network.state_dict())
    assert training_round.await_end().model["weight"].item() == 1 + 4 * STEP


def test_extreme_updates_sum_exactly_in_any_arrival_order(create_cluster):
    bank_count, bound = 8, EXACT["coordinate_bound"]
    cluster = create_cluster({"weights": np.zeros(3)}, bank_count, training=EXACT, duration="2s")
    banks = [cluster.open_bank(index + 1) for index in range(bank_count)]
    steps = np.random.default_rng(0).integers(-32767, 32767, bank_count)
    expected = np.zeros(3)
    for direction in (1, -1):
        cluster.open_rounds(1)
        for bank, step in list(zip(banks, steps, strict=True))[::direction]:
            training_round = bank.await_next_round()
            training_round.submit({"weights": expected + [bound, -bound, step * STEP]})
        expected += [bound, -bound, steps.mean() * STEP]
        assert training_round.await_end().model["weights"].tolist() == expected.tolist()


def test_clipping_is_reported_and_the_update_is_accepted(create_cluster, join_round, caplog):
    cluster = create_cluster(
        {"weights": np.zeros(100)}, training={"l2_bound": 2.0, "coordinate_bound": 1.0, "bits": 8}
    )
    training_round = join_round(cluster)
    assert (training_round.l2_bound, training_round.coordinate_bound) == pytest.approx((2, 1))
    clipping = training_round.submit({"weights": np.array([80.0, 60.0] + [0] * 98)}).clipping
    assert "was clipped round=1 l2_norm=100.0 l2_bound=2" in caplog.text
    assert clipping.is_clipped and clipping.clipped_coordinate_count == 2
    assert (clipping.original_l2_norm, clipping.l2_scale_factor) == pytest.approx((100, 0.02))
    assert training_round.await_end().model["weights"].tolist() == [1, 1] + [0] * 98


def test_a_bound_that_is_not_positive_is_refused(create_cluster, tmp_path):
    cluster = create_cluster(WEIGHTS)
    for value in ("0.0", "-1.0", "nan"):
        (tmp_path / "invalid.toml").write_text(f"training.l2_bound = {value}")
        with pytest.raises(subprocess.CalledProcessError) as failure:
            cluster.operate("configure", tmp_path / "invalid.toml")
        assert "l2_bound is" in failure.value.stderr
    cluster.operate("configure", write_settings(tmp_path / "valid.toml", {"training.l2_bound": 1}))


def test_an_8_megabyte_model_arrives_with_default_settings(create_cluster, join_round, tmp_path):
    weights = {"weights": np.random.default_rng(0).standard_normal(2_000_000, np.float32)}
    model = join_round(create_cluster(weights, duration="1h")).model
    np.testing.assert_array_equal(model["weights"], weights["weights"])
    model["weights"][:] = 0
    model.save(tmp_path / "saved.safetensors")
    saved = (tmp_path / "saved.safetensors").read_bytes()
    assert hashlib.sha256(saved).hexdigest() == model.hash
    np.testing.assert_array_equal(safetensors.numpy.load(saved)["weights"], weights["weights"])


def test_the_initial_model_applies_exclusions_and_keeps_bfloat16_values(tmp_path):
    weights = {"head": np.ones(1), "frozen.table": torch.tensor([1.5, -2], dtype=torch.bfloat16)}
    model = proofgate.write_initial_model(tmp_path / "model", weights, exclude="frozen.*")
    assert not model.is_trained("frozen.table") and model["frozen.table"].tolist() == [1.5, -2]
    with pytest.raises(proofgate.InvalidTensorError, match='"frozn.*" matches no tensor'):
        proofgate.write_initial_model(tmp_path / "model", weights, exclude=["frozn.*"])


def test_a_frozen_tensor_is_not_read_but_its_shape_is_checked(create_cluster, join_round):
    class Unreadable:
        shape = (2, 3)

        def numpy(self):
            raise AssertionError("the frozen tensor was copied")

    training_round = join_round(create_cluster(WEIGHTS, exclude=["kernel"]))
    with pytest.raises(proofgate.InvalidTensorError, match=r"shape \[3, 2\], expected \[2, 3\]"):
        training_round.submit(WEIGHTS | {"kernel": np.zeros((3, 2))})
    assert training_round.submit(WEIGHTS | {"kernel": Unreadable()}).round_number == 1


def test_saving_does_not_change_the_file_that_a_reader_has_opened(tmp_path):
    previous = proofgate.write_initial_model(path := tmp_path / "model", WEIGHTS)
    with path.open("rb") as reader:
        model = proofgate.write_initial_model(path, {"bias": np.ones(3, np.float32)})
        assert hashlib.sha256(reader.read()).hexdigest() == previous.hash
    assert hashlib.sha256(path.read_bytes()).hexdigest() == model.hash


def test_saving_does_not_change_a_writable_mapping(tmp_path):
    previous = proofgate.write_initial_model(path := tmp_path / "model", {"bias": np.zeros(3)})
    mapping = np.memmap(path)
    with pytest.raises(OSError, match="has it open for writing.*close it first"):
        proofgate.write_initial_model(path, {"bias": np.ones(3)})
    assert hashlib.sha256(mapping).hexdigest() == previous.hash


def test_a_model_can_be_saved_to_a_new_temporary_file_or_a_file_object(tmp_path):
    with tempfile.NamedTemporaryFile() as file:
        model = proofgate.write_initial_model(file.name, WEIGHTS)
        assert hashlib.sha256(file.read()).hexdigest() == model.hash
    with tempfile.NamedTemporaryFile() as file:
        model.save(file)
        assert hashlib.sha256(Path(file.name).read_bytes()).hexdigest() == model.hash


def test_a_model_can_be_saved_to_a_pipe(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        model = proofgate.write_initial_model(path, WEIGHTS)
        assert hashlib.sha256(reader.read()).hexdigest() == model.hash
