"""A cluster whose banks answer every kind of query."""

import json
import threading
import time
from concurrent.futures import Future

import numpy as np
import proofgate

POLICY = '\n[queries]\nallow = ["stats", "evaluation", "vector", "trees"]\nallow_exact = true\n'
TIMEOUT_SECONDS = 120


def start_thread(function, *arguments, **keywords):
    """Call `function` in a thread that cannot keep a failed test from ending."""
    future = Future()

    def run_function():
        try:
            future.set_result(function(*arguments, **keywords))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


class QueryCluster:
    def __init__(self, create_cluster, bank_count=2, policy=POLICY):
        self.cluster = create_cluster({"weight": np.zeros(1, np.float32)}, bank_count=bank_count)
        self.directory, self.operate = self.cluster.directory, self.cluster.operate
        self.operator_config = self.directory / "operator" / "operator.toml"
        self.bank_configs = [self.cluster.get_bank_config(it + 1) for it in range(bank_count)]
        for path in self.bank_configs:
            path.write_text(path.read_text() + policy)
        self.banks = list(map(proofgate.Bank, self.bank_configs))

    def await_receipt(self, bank_index, round_number):
        directory = self.bank_configs[bank_index].parent
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not any(directory.glob(f"state/*/receipts/round-{round_number}.json")):
            if time.monotonic() > deadline:
                raise TimeoutError(f"round {round_number} has no receipt")
            time.sleep(0.05)

    def start_stats(self, specification, *options, name="stats"):
        (path := self.directory / f"{name}.toml").write_text(specification)
        return start_thread(
            self.operate, "query", "stats", path, "--json", f"--name={name}", *options
        )

    def answer_stats(self, asking, dataframe):
        for bank in self.banks:
            bank.answer_query(dataframe)
        return json.loads(asking.result(TIMEOUT_SECONDS))["columns"]

    def start_training(self, specification, **options):
        return start_thread(proofgate.trees.train, self.operator_config, specification, **options)

    def answer_training(self, training, dataframe):
        """Return the model of `training`, which every bank must get too."""
        answers = [start_thread(proofgate.trees.answer, bank, dataframe) for bank in self.banks]
        boosters = [answer.result(TIMEOUT_SECONDS) for answer in answers]
        assert all(it.save_raw() == training.result(TIMEOUT_SECONDS).save_raw() for it in boosters)
        return boosters[0]
