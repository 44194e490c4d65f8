"""A Flower client that sends a distinct update in each round, at its scheduled time."""

import time
from multiprocessing.queues import Queue
from threading import Event as ThreadEvent

import numpy as np
from flower_job import Event, Job, ModelRead, UpdateSent
from flower_server import unwrap_message, wrap_message
from flwr.app import Context, RecordDict
from flwr.client import Client
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import Code, FitIns, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.client.app import start_client

# As in the simulator, updates are prepared after the previous turnaround and before they are due.
PREPARATION_S = 2.0
UPDATE_DEVIATION = np.float32(0.01)


def sleep_until(time_s: float) -> None:
    time.sleep(max(0, time_s - time.time()))


class Trainer(Client):
    """Adds Gaussian noise to the model."""

    def __init__(self, job: Job, index: int, events: "Queue[Event]") -> None:
        self.job, self.index, self.events = job, index, events
        self.prepared: tuple[int, float, np.ndarray] | None = None

    def fit(self, ins: FitIns) -> FitRes:
        [model] = parameters_to_ndarrays(ins.parameters)
        round_index, job = int(ins.config["round_index"]), self.job
        self.events.put(ModelRead(round_index, time.time(), job.sample_vector(model)))
        if round_index == len(job.send_offsets_s):
            ThreadEvent().wait()
        send_s = float(ins.config["deadline_s"]) + job.send_offsets_s[round_index][self.index]
        sleep_until(send_s - PREPARATION_S)
        rng = np.random.default_rng((round_index, self.index))
        update = rng.standard_normal(job.dimension, np.float32) * UPDATE_DEVIATION
        self.prepared = round_index, send_s, job.sample_vector(update)
        return FitRes(Status(Code.OK, ""), ndarrays_to_parameters([model + update]), 1, {})

    def wait_for_send_time(self) -> None:
        """Returns at once unless `fit` has prepared an update since the last call."""
        if self.prepared is not None:
            (round_index, send_s, sample), self.prepared = self.prepared, None
            sleep_until(send_s)
            self.events.put(UpdateSent(round_index, time.time() - send_s, sample))


class ScheduledClient(Client):
    """Holds each answer of `trainer`, masked or plain, until its send time."""

    def __init__(self, trainer: Trainer) -> None:
        self.trainer = trainer
        self.app = ClientApp(client_fn=lambda context: trainer, mods=[secaggplus_mod])
        self.app_context = Context(1, trainer.index, {}, RecordDict(), {})

    def fit(self, ins: FitIns) -> FitRes:
        if self.trainer.job.mode == "secagg+":
            reply = self.app(unwrap_message(ins.parameters), self.app_context)
            result = FitRes(Status(Code.OK, ""), wrap_message(reply), 1, {})
        else:
            result = self.trainer.fit(ins)
        self.trainer.wait_for_send_time()
        return result


def run_client(job: Job, index: int, events: "Queue[Event]") -> None:
    client = ScheduledClient(Trainer(job, index, events))
    start_client(server_address=job.address, client=client, root_certificates=job.certificate)
