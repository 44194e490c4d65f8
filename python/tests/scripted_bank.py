"""A bank without a cluster, whose submissions fail with given errors."""

from types import SimpleNamespace

import proofgate

SUBMISSION_ERRORS = [
    proofgate.LateError("late", "late"),
    proofgate.RefusedError("body missing", "body_missing"),
    proofgate.RefusedError("round aborted", "round_aborted"),
    proofgate.AlreadySubmittedError("another update", None),
    proofgate.OutcomeUnknownError("unknown outcome"),
    proofgate.ServiceTimeoutError("timeout"),
    proofgate.ProofgateError("any other cause"),
]


class ScriptedBank:
    """Has one round for each of `errors`, where None is a receipt, and then one more."""

    id = 1

    def __init__(self, model, errors):
        self.model, self.errors, self.submissions = model, [*errors, None], []
        self.metric_ranges, self.settings = {}, {}

    def iterate_rounds(self, round_count=None, task="default"):
        for index in range(len(self.errors)):
            self.number = index + 1
            yield self

    def submit(self, weights, metrics=None):
        self.submissions.append(weights)
        self.metrics = metrics
        if error := self.errors[self.number - 1]:
            raise error
        return SimpleNamespace(round_number=self.number, path=None, clipping=None)

    def fetch_model(self):
        return self.model
