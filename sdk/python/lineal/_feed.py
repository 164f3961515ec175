"""The change feed."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal

from ._encoding import decode_expiry, decode_version
from ._transport import DEFAULT_ATTEMPT_TIMEOUT, Call, Transport
from ._types import Encoding

WAIT_SECONDS = 2
# For a partition that has missed the usual timeout, because its leader may have to read another site's log.
RETRY_TIMEOUT_SECONDS = 10


@dataclass(frozen=True, slots=True)
class ChangeEvent:
    """One version of a record."""

    type: Literal["replace", "update", "delete"]
    key: str
    version: int
    master_site: str
    fields: dict[str, str] = field(repr=False)
    """For an `update`, only those that it has set."""
    removed: list[str]
    """The names of the fields that an `update` has removed."""
    aliases: list[str] | None = field(repr=False)
    """All of the record's aliases. None for an `update` that has kept them."""
    expires_at: datetime | None
    time: datetime
    snapshot: bool
    """True if versions before this one may have been omitted."""
    encoding: Encoding
    """`base64` if a field name or value is not UTF-8. It then applies to all of them."""
    key_encoding: Encoding


@dataclass(frozen=True, slots=True)
class SkipEvent:
    """The logs no longer have the partition's next writes, so snapshot events of the changed records follow."""

    partition: int
    type: Literal["skip"] = "skip"


@dataclass(frozen=True, slots=True)
class FeedBatch:
    events: list[ChangeEvent | SkipEvent]
    position: str
    """Store it with, or after, the effects of `events`."""
    current: bool
    """True if `position` covers all that the client's site has applied."""
    unavailable_partitions: list[int]
    """The partitions that have not answered for this batch. Later batches have their events."""


def read_feed(transport: Transport, position: str | None, start: str, part: str, timeout: float) -> Iterator[FeedBatch]:
    wait = 0
    attempt_timeout = DEFAULT_ATTEMPT_TIMEOUT
    while True:
        call = Call(
            "POST",
            "/v1/feed",
            [("start", start), ("part", part), ("wait_ms", wait * 1000)],
            body={"position": position},
            timeout=timeout,
            attempt_timeout=attempt_timeout,
            retry_timeout=RETRY_TIMEOUT_SECONDS,
            wait=wait,
        )
        json = transport.send_call(call).parse_json()
        # A consumer that has caught up learns so without a wait.
        wait = WAIT_SECONDS if json["current"] or json["position"] == position else 0
        attempt_timeout = RETRY_TIMEOUT_SECONDS if json["unavailable_partitions"] else DEFAULT_ATTEMPT_TIMEOUT
        position = json["position"]
        events = [_decode_event(event) for event in json["events"]]
        yield FeedBatch(events, json["position"], json["current"], json["unavailable_partitions"])


def _decode_event(json: Any) -> ChangeEvent | SkipEvent:
    if json["type"] == "skip":
        return SkipEvent(json["partition"])
    return ChangeEvent(
        json["type"],
        *decode_version(json),
        json.get("fields", {}),
        json.get("removed", []),
        json.get("aliases", None if json["type"] == "update" else []),
        decode_expiry(json),
        datetime.fromisoformat(json["time"]),
        json["snapshot"],
        json.get("encoding", "utf8"),
        "utf8" if "key" in json else "base64",
    )
