"""Runs an unchanged Flower app, shaped like Flower's PyTorch quickstart, against plain FedAvgM.

    python examples/flower_digits.py

The network and the messages are like the quickstart's. Its CIFAR-10 images are replaced
by scikit-learn's digits, which need no download. It needs the `proofgate` binary on PATH or in
$PROOFGATE_BINARY, Flower, PyTorch, safetensors and scikit-learn.
"""

import argparse
import copy
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

import proofgate
import torch
from federation import State, create_parser, read_published_file, train_plain
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from local_cluster import start_cluster
from proofgate.flower import run_client
from sklearn.datasets import load_digits
from torch import nn

HELD_OUT_COUNT = 397
LEARNING_RATE = 0.01
STEP_COUNT = 150
BATCH_SIZE = 32

app = ClientApp()


@cache
def load_images() -> tuple[torch.Tensor, torch.Tensor]:
    """Return shuffled 3 x 32 x 32 images from -1 to 1, and their labels."""
    digits = load_digits()
    images = torch.tensor(digits.images, dtype=torch.float32)[:, None] / 8 - 1
    images = nn.functional.interpolate(images, 32, mode="bilinear").expand(-1, 3, -1, -1)
    order = torch.randperm(len(images), generator=torch.Generator().manual_seed(0))
    return images[order], torch.tensor(digits.target)[order]


def load_partition(index: int, count: int) -> tuple[torch.Tensor, torch.Tensor]:
    images, labels = load_images()
    return images[HELD_OUT_COUNT + index :: count], labels[HELD_OUT_COUNT + index :: count]


def create_network(state: State | None = None) -> nn.Module:
    network = nn.Sequential(
        *(nn.Conv2d(3, 6, 5), nn.ReLU(), nn.MaxPool2d(2)),
        *(nn.Conv2d(6, 16, 5), nn.ReLU(), nn.MaxPool2d(2), nn.Flatten()),
        *(nn.Linear(400, 120), nn.ReLU(), nn.Linear(120, 84), nn.ReLU(), nn.Linear(84, 10)),
    )
    if state is not None:
        network.load_state_dict(state)
    return network


def train_network(
    network: nn.Module, images: torch.Tensor, labels: torch.Tensor, seed: int
) -> None:
    optimizer = torch.optim.SGD(network.parameters(), LEARNING_RATE, momentum=0.9)
    generator = torch.Generator().manual_seed(seed)
    for rows in torch.randint(len(labels), (STEP_COUNT, BATCH_SIZE), generator=generator):
        optimizer.zero_grad()
        nn.functional.cross_entropy(network(images[rows]), labels[rows]).backward()
        optimizer.step()


def compute_accuracy(network: nn.Module, images: torch.Tensor, labels: torch.Tensor) -> float:
    return float((network(images).argmax(1) == labels).float().mean())


def read_message(
    message: Message, context: Context
) -> tuple[nn.Module, torch.Tensor, torch.Tensor]:
    network = create_network(message.content.array_records["arrays"].to_torch_state_dict())
    index, count = (int(context.node_config[key]) for key in ("partition-id", "num-partitions"))
    return network, *load_partition(index, count)


@app.train()
def train(message: Message, context: Context) -> Message:
    network, images, labels = read_message(message, context)
    train_network(network, images, labels, seed=int(message.metadata.group_id))
    metrics = MetricRecord({"num-examples": len(labels)})
    content = RecordDict({"arrays": ArrayRecord(network.state_dict()), "metrics": metrics})
    return Message(content, reply_to=message)


@app.evaluate()
def evaluate(message: Message, context: Context) -> Message:
    network, images, labels = read_message(message, context)
    accuracy = compute_accuracy(network, images, labels)
    metrics = MetricRecord({"eval_acc": accuracy, "num-examples": len(labels)})
    return Message(RecordDict({"metrics": metrics}), reply_to=message)


def run_on_cluster(initial: nn.Module, options: argparse.Namespace) -> list[proofgate.RoundEnd]:
    """Run the app as each bank. One more bank only follows the rounds."""
    settings = {"duration": f"{options.round_seconds}s", "min_participants": options.banks}
    settings["training.metrics.eval_acc"] = [0.0, 1.0]
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(options.banks) as pool:
        path = Path(name, "initial.safetensors")
        proofgate.write_initial_model(path, initial)
        with start_cluster(Path(name), path, options.banks + 1, settings) as cluster:
            runs = [
                pool.submit(
                    run_client,
                    cluster.open_bank(index + 1),
                    app,
                    round_count=options.rounds,
                    node_config={"partition-id": index, "num-partitions": options.banks},
                )
                for index in range(options.banks)
            ]
            rounds = cluster.open_bank(options.banks + 1).iterate_rounds(options.rounds)
            cluster.operate("resume")
            ends = [training_round.await_end() for training_round in rounds]
            for run in runs:
                run.result()
            return ends


def main() -> None:
    parser = create_parser(__doc__, bank_count=10, round_count=5)
    parser.set_defaults(round_seconds=30)
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(options.seed)
    initial = create_network()
    networks = [copy.deepcopy(initial) for _ in range(options.banks)]

    def train_bank(index: int, round_index: int) -> None:
        train_network(networks[index], *load_partition(index, options.banks), round_index + 1)

    held_out = [tensor[:HELD_OUT_COUNT] for tensor in load_images()]
    ends = run_on_cluster(initial, options)
    print("| Round | Plain FedAvgM | Published file | Banks clipped | Certified eval_acc |")
    print("|---|---|---|---|---|")
    for index, state in enumerate(train_plain(networks, train_bank, options.rounds)):
        if (report := ends[index].report) is None:
            parser.error(f"--round-seconds is too small: {ends[index].abort_reason}")
        plain, published = (
            compute_accuracy(create_network(each), *held_out)
            for each in (state, read_published_file(ends[index].model))
        )
        cells = f"{report.clipped_count} | {report.metrics['eval_acc']:.3f}"
        print(f"| {index + 1} | {plain:.3f} | {published:.3f} | {cells} |")


if __name__ == "__main__":
    main()
