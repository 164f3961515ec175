"""A client of the Lineal record store."""

from ._client import LinealClient, Session
from ._errors import AliasTakenError, ConditionFailedError, LinealError, RefusedError, UnknownOutcomeError
from ._feed import ChangeEvent, FeedBatch, SkipEvent
from ._operations import RecordOperations
from ._types import Delete, IncrementResult, Record, SetIfAbsentResult, Update, WriteResult

__all__ = [
    "AliasTakenError",
    "ChangeEvent",
    "ConditionFailedError",
    "Delete",
    "FeedBatch",
    "IncrementResult",
    "LinealClient",
    "LinealError",
    "Record",
    "RecordOperations",
    "RefusedError",
    "Session",
    "SetIfAbsentResult",
    "SkipEvent",
    "UnknownOutcomeError",
    "Update",
    "WriteResult",
]
