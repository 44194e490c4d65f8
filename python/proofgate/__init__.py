"""Take part in federated training as a bank.

bank = proofgate.Bank("bank.toml")
for training_round in bank.iterate_rounds():
    receipt = training_round.submit(train(training_round.model))
"""

from proofgate.bank import Bank, Clipping, Receipt, Round, RoundEnd
from proofgate.errors import (
    ConfigurationError,
    InvalidTensorError,
    LateError,
    ProofgateError,
    RefusedError,
    ServiceTimeoutError,
)
from proofgate.model import Model, write_initial_model

__all__ = [
    "Bank",
    "Clipping",
    "ConfigurationError",
    "InvalidTensorError",
    "LateError",
    "Model",
    "ProofgateError",
    "Receipt",
    "RefusedError",
    "Round",
    "RoundEnd",
    "ServiceTimeoutError",
    "write_initial_model",
]
