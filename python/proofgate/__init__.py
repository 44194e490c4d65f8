"""Take part in federated training as a bank.

bank = proofgate.Bank("bank.toml")
for training_round in bank.iterate_rounds():
    weights = train(training_round.model)
    try:
        receipt = training_round.submit(weights)
    except proofgate.ProofgateError as error:
        print(f"round {training_round.number}: no receipt: {error}")
"""

from proofgate import trees
from proofgate._native import __version__
from proofgate.bank import Bank, Report, Round, RoundEnd
from proofgate.errors import (
    AlreadySubmittedError,
    ConfigurationError,
    InvalidTensorError,
    LateError,
    OutcomeUnknownError,
    ProofgateError,
    QueryError,
    RefusedError,
    ServiceTimeoutError,
    TaskFinishedError,
    UnknownTaskError,
)
from proofgate.model import Model, write_initial_model
from proofgate.queries import Query, QueryTask, VectorSum
from proofgate.reader import PromotedModel, Reader
from proofgate.receipt import Clipping, Receipt

__all__ = [
    "AlreadySubmittedError",
    "Bank",
    "Clipping",
    "ConfigurationError",
    "InvalidTensorError",
    "LateError",
    "Model",
    "OutcomeUnknownError",
    "ProofgateError",
    "PromotedModel",
    "Query",
    "QueryError",
    "QueryTask",
    "Reader",
    "Receipt",
    "RefusedError",
    "Report",
    "Round",
    "RoundEnd",
    "ServiceTimeoutError",
    "TaskFinishedError",
    "UnknownTaskError",
    "VectorSum",
    "__version__",
    "trees",
    "write_initial_model",
]
