"""The exceptions of the package."""


class ProofgateError(Exception):
    """The base class of every exception of the package."""


class ConfigurationError(ProofgateError):
    """A configuration, identity or state file cannot be used. The message names it."""


class InvalidTensorError(ProofgateError, ValueError):
    """A tensor is missing, unknown, misshapen or not finite. Nothing was sent."""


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
    """The round closed before the submission arrived. The bank can join the next one."""
