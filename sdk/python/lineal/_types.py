"""The options and results of operations."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, TypedDict

Encoding = Literal["utf8", "base64"]
TimeToLive = int | Literal["never", "keep"]


class RequestOptions(TypedDict, total=False):
    timeout: float
    """The seconds for all attempts together. The default is the client's."""
    encoding: Encoding
    """With `base64`, field values are base64 in both directions, and can be any bytes."""


class ReadOptions(RequestOptions, total=False):
    consistency: Literal["any", "monotonic", "latest"]
    """The default is `latest`, also in a session."""
    fields: Sequence[str]
    """The names of the fields to return."""


class DeleteOptions(RequestOptions, total=False):
    if_version: int
    if_present: bool
    sites: int | None
    """How many sites must commit the write before it is acknowledged."""
    idempotency_key: str
    """Only to repeat a write that has raised an `UnknownOutcomeError`."""


class WriteOptions(DeleteOptions, total=False):
    if_absent: bool
    ttl_seconds: TimeToLive
    """The default is `never` for `put`, and `keep` for other writes."""


@dataclass(frozen=True, slots=True)
class WriteResult:
    key: str
    version: int
    master_site: str


@dataclass(frozen=True, slots=True)
class IncrementResult(WriteResult):
    value: int


@dataclass(frozen=True, slots=True)
class SetIfAbsentResult(WriteResult):
    changed: bool


@dataclass(frozen=True, slots=True)
class Record:
    key: str
    version: int
    master_site: str
    fields: dict[str, str] = field(repr=False)
    aliases: list[str] = field(repr=False)
    """Empty if the read has selected `fields`."""
    expires_at: datetime | None
    key_encoding: Encoding
    """`base64` if a scan has found a key that is not UTF-8."""


@dataclass(frozen=True, slots=True)
class Update:
    """A result of the callback of `modify`. A value of None removes the field."""

    fields: Mapping[str, str | None] = field(default_factory=dict, repr=False)
    add_aliases: Sequence[str] = field(default=(), repr=False)
    remove_aliases: Sequence[str] = field(default=(), repr=False)
    ttl_seconds: TimeToLive = "keep"


class Delete:
    """A result of the callback of `modify`, which deletes the record."""
