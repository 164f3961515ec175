"""The errors of operations. Each keeps its constructor's arguments in `args`, so that it can be pickled."""


class LinealError(Exception):
    """A failed request. `code` is that of the HTTP API, or `connection_failed`, `certificate_rejected` or `closed`."""

    code: str

    def __str__(self) -> str:
        return f"{self.code}: {self.args[0]}"


class RefusedError(LinealError):
    """A read was not served, or a write was not and will not be applied."""

    def __init__(self, message: str, code: str) -> None:
        self.code = code


class ConditionFailedError(RefusedError):
    """The record, which had `version`, does not meet the write's condition."""

    def __init__(self, message: str, version: int) -> None:
        self.code = "condition_failed"
        self.version = version


class AliasTakenError(RefusedError):
    """Another record has `alias`."""

    def __init__(self, message: str, alias: str) -> None:
        self.code = "alias_taken"
        self.alias = alias


class UnknownOutcomeError(LinealError):
    """The write is applied once or not at all.

    Repeating it with `idempotency_key`, within a minute of the first call, returns its outcome.
    """

    def __init__(self, message: str, idempotency_key: str) -> None:
        self.code = "unknown_outcome"
        self.idempotency_key = idempotency_key
