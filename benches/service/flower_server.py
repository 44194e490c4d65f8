"""A Flower server on the bidirectional gRPC stream, which is Flower's fastest network transport."""

import resource
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import Queue
from threading import Lock
from typing import Any, NoReturn

import numpy as np
from flower_job import Event, Job, RoundStart
from flwr.app import Context, Message, RecordDict
from flwr.common import FitIns, FitRes, Parameters, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.common.serde import message_from_proto, message_to_proto
from flwr.proto.message_pb2 import Message as ProtoMessage
from flwr.server import (
    ClientManager,
    LegacyContext,
    Server,
    ServerConfig,
    SimpleClientManager,
    start_server,
)
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.workflow import DefaultWorkflow, SecAggPlusWorkflow
from flwr.serverapp import Grid
from flwr.supercore.run import Run
from flwr.supercore.task_identity import TaskIdentity

# Fewer shares than a deployment would use, which is cheaper for Flower.
SHARE_COUNT = 5
RECONSTRUCTION_THRESHOLD = 3


def wrap_message(message: Message) -> Parameters:
    return Parameters([message_to_proto(message).SerializeToString()], "message")


def unwrap_message(parameters: Parameters) -> Message:
    return message_from_proto(ProtoMessage.FromString(parameters.tensors[0]))


class TimedFedAvg(FedAvg):
    """Trains on every client, evaluates on none, and gives each round a deadline."""

    def __init__(self, job: Job, events: "Queue[Event]") -> None:
        super().__init__(
            fraction_evaluate=0,
            min_fit_clients=job.count_clients(),
            min_available_clients=job.count_clients(),
            accept_failures=False,
            initial_parameters=ndarrays_to_parameters([np.zeros(job.dimension, np.float32)]),
        )
        self.job, self.events = job, events

    def configure_fit(
        self, server_round: int, parameters: Parameters, client_manager: ClientManager
    ) -> list[tuple[ClientProxy, FitIns]]:
        clients = client_manager.sample(self.job.count_clients())
        index, deadline_s = server_round - 1, time.time() + self.job.duration_s
        peak_rss_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        self.events.put(RoundStart(index, deadline_s, time.process_time(), peak_rss_bytes))
        instruction = FitIns(parameters, {"round_index": index, "deadline_s": deadline_s})
        return [(client, instruction) for client in clients]


class UnmaskedFedAvg(TimedFedAvg):
    """SecAgg+ puts the mean into every result, as float64. Averaging those again is skipped."""

    def aggregate_fit(
        self, server_round: int, results: list[tuple[ClientProxy, FitRes]], failures: list[Any]
    ) -> tuple[Parameters, dict[str, Any]]:
        [mean] = parameters_to_ndarrays(results[0][1].parameters)
        return ndarrays_to_parameters([mean.astype(np.float32)]), {}


class RunningSumServer(Server):
    """Adds each update when it arrives. Flower's own server keeps all, and adds them at the end."""

    def fit_round(self, server_round: int, timeout: float | None) -> Any:
        calls = self.strategy.configure_fit(server_round, self.parameters, self.client_manager())
        total, lock = np.zeros_like(parameters_to_ndarrays(self.parameters)[0]), Lock()

        def add_update(call: tuple[ClientProxy, FitIns]) -> None:
            [npy_file] = call[0].fit(call[1], timeout, server_round).parameters.tensors
            # Unlike parameters_to_ndarrays, this does not copy the data.
            weights = np.frombuffer(npy_file, np.float32, offset=len(npy_file) - total.nbytes)
            with lock:
                np.add(total, weights, out=total)

        with ThreadPoolExecutor(len(calls)) as pool:
            list(pool.map(add_update, calls))
        return ndarrays_to_parameters([total / len(calls)]), {}, ([], [])


class StreamGrid(Grid):
    """Carries messages over the clients' streams, without SuperLink's store and polling."""

    def __init__(self, clients: Iterable[ClientProxy]) -> None:
        self.clients = dict(enumerate(clients, start=2))
        self.pool = ThreadPoolExecutor(len(self.clients))

    @property
    def run(self) -> Run:
        return Run.create_empty(run_id=1)

    def get_node_ids(self) -> list[int]:
        return list(self.clients)

    def send_and_receive(
        self, messages: Iterable[Message], *, timeout: float | None = None
    ) -> list[Message]:
        def call_client(message: Message) -> Message:
            client = self.clients[message.metadata.dst_node_id]
            result = client.fit(FitIns(wrap_message(message), {}), timeout, None)
            return unwrap_message(result.parameters)

        return list(self.pool.map(call_client, messages))

    def refuse_call(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise NotImplementedError("the SecAgg+ workflow needs only send_and_receive")

    set_run = create_message = push_messages = pull_messages = refuse_call


class SecAggPlusServer(Server):
    """Runs Flower's SecAgg+ workflow unchanged."""

    def fit(self, num_rounds: int, timeout: float | None) -> Any:
        assert isinstance(self.strategy, FedAvg)
        self.client_manager().wait_for(self.strategy.min_available_clients, timeout=600)
        grid = StreamGrid(self.client_manager().all().values())
        TaskIdentity.run_id, TaskIdentity.node_id, TaskIdentity.task_id = grid.run.run_id, 1, 1
        context = LegacyContext(
            Context(grid.run.run_id, 1, {}, RecordDict(), {}),
            ServerConfig(num_rounds),
            self.strategy,
        )
        fit = SecAggPlusWorkflow(SHARE_COUNT, RECONSTRUCTION_THRESHOLD, max_weight=1)
        DefaultWorkflow(fit)(grid, context)
        return context.history, 0.0


def run_server(job: Job, events: "Queue[Event]") -> None:
    """Runs the rounds of `job`, and one more that delivers the last model."""
    server_class, strategy_class = {
        "fedavg": (Server, TimedFedAvg),
        "running-sum": (RunningSumServer, TimedFedAvg),
        "secagg+": (SecAggPlusServer, UnmaskedFedAvg),
    }[job.mode]
    server = server_class(
        client_manager=SimpleClientManager(), strategy=strategy_class(job, events)
    )
    # By default, at most 32 clients are served at once.
    server.set_max_workers(job.count_clients())
    start_server(
        server_address=job.address,
        server=server,
        config=ServerConfig(len(job.send_offsets_s) + 1),
        certificates=(job.certificate, job.certificate, job.private_key),
    )
