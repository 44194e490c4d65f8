"""The exceptions of the package."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from proofgate.receipt import Receipt


class ProofgateError(Exception):
    """The base class of every exception of the package."""


class ConfigurationError(ProofgateError):
    """A configuration, identity or state file cannot be used. The message names it."""


class InvalidTensorError(ProofgateError, ValueError):
    """A tensor or a metric is missing, unknown, misshapen or not finite. Nothing was sent."""


class QueryError(ProofgateError, ValueError):
    """A query or its data is invalid, `bank.toml` forbids it, or its round was aborted."""


class ServiceTimeoutError(ProofgateError, TimeoutError):
    """A timeout of `bank.toml` has passed. Repeating the call is safe."""


class RefusedError(ProofgateError):
    """The service's final answer. `reason` is its stable name, such as `revoked_bank`."""

    def __init__(self, message: str, reason: str) -> None:
        super().__init__(message, reason)
        self.reason = reason

    def __str__(self) -> str:
        return str(self.args[0])


class LateError(RefusedError):
    """The round has closed (`late`), was aborted (`round_aborted`) or is no longer retained.

    That last reason, `expired`, does not say whether the update counted. The bank can join the
    next round.
    """


class AlreadySubmittedError(ProofgateError):
    """The round already has another update of this bank, with `receipt`. Nothing was sent."""

    def __init__(self, message: str, receipt: "Receipt") -> None:
        super().__init__(message, receipt)
        self.receipt = receipt

    def __str__(self) -> str:
        return str(self.args[0])


class OutcomeUnknownError(ProofgateError):
    """The bank lost access while its submission was undecided, so it may be in the model."""


class UnknownTaskError(ProofgateError):
    """The named task does not exist, or this key is not a member of it. Nothing was sent."""


class TaskFinishedError(ProofgateError):
    """The operator has finished the task, and its last round has ended."""
