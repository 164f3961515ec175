"""The reads and writes of a client or a session."""

import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Unpack

from ._connections import HttpResponse
from ._encoding import check_list, create_call, decode_record, decode_version, encode_path
from ._errors import ConditionFailedError
from ._transport import Call, compute_backoff
from ._types import (
    Delete,
    DeleteOptions,
    IncrementResult,
    ReadOptions,
    Record,
    RequestOptions,
    SetIfAbsentResult,
    Update,
    WriteOptions,
    WriteResult,
)


class RecordOperations:
    """Each operation retries until its timeout, and a write is applied at most once. Thread-safe.

    A failure is a `RefusedError` or, only for a write, an `UnknownOutcomeError`.
    """

    def __init__(self, send_call: Callable[[Call], HttpResponse], timeout: float) -> None:
        self._send_call = send_call
        self._timeout = timeout

    def get(self, key: str, *, min_version: int | None = None, **options: Unpack[ReadOptions]) -> Record | None:
        """Returns None if the record is absent."""
        return self._read_record(encode_path("records", key), {**options, "min_version": min_version})

    def get_by_alias(self, alias: str, **options: Unpack[ReadOptions]) -> Record | None:
        """Returns None if no record has `alias`."""
        return self._read_record(encode_path("aliases", alias), options)

    def get_many(self, keys: Sequence[str], **options: Unpack[ReadOptions]) -> list[Record | None]:
        """Reads up to 1,000 keys independently, and returns one element for each."""
        deadline = time.monotonic() + options.get("timeout", self._timeout)
        call = create_call("POST", "/v1/multi-get", options, {"keys": check_list("keys", keys)})
        records: list[Record | None] = []
        for key, json in zip(keys, self._send_call(call).parse_json()["records"], strict=True):
            if "error" in json:
                options["timeout"] = max(deadline - time.monotonic(), 0.001)
                records.append(self.get(key, **options))
            else:
                records.append(decode_record(json, options.get("fields")) if "fields" in json else None)
        return records

    def put(
        self, key: str, fields: Mapping[str, str], *, aliases: Sequence[str] = (), **options: Unpack[WriteOptions]
    ) -> WriteResult:
        """Replaces the record's fields, aliases and expiry time."""
        json = self._send_write("PUT", "records", key, dict(fields), {**options, "aliases": aliases})
        return WriteResult(*decode_version(json))

    def update(
        self,
        key: str,
        changes: Mapping[str, str | None],
        *,
        add_aliases: Sequence[str] = (),
        remove_aliases: Sequence[str] = (),
        **options: Unpack[WriteOptions],
    ) -> WriteResult:
        """Sets fields, removes those that are None, and changes aliases, atomically. Creates an absent record."""
        all_options = {**options, "add_aliases": add_aliases, "remove_aliases": remove_aliases}
        return WriteResult(*decode_version(self._send_write("PATCH", "records", key, dict(changes), all_options)))

    def delete(self, key: str, **options: Unpack[DeleteOptions]) -> WriteResult:
        """Deletes the record, if it is present, and frees its aliases."""
        return WriteResult(*decode_version(self._send_write("DELETE", "records", key, None, options)))

    def increment(self, key: str, field: str, amount: int = 1, **options: Unpack[WriteOptions]) -> IncrementResult:
        """Adds to a field that is a 64-bit decimal integer or absent."""
        json = self._send_write("POST", "increment", key, {field: amount}, options)
        return IncrementResult(*decode_version(json), json["value"])

    def set_if_absent(self, key: str, field: str, value: str, **options: Unpack[WriteOptions]) -> SetIfAbsentResult:
        """Sets `field` unless the record has it."""
        json = self._send_write("POST", "set-if-absent", key, {field: value}, options)
        return SetIfAbsentResult(*decode_version(json), json["changed"])

    def modify(
        self,
        key: str,
        compute_change: Callable[[Record | None], Update | Delete | None],
        *,
        sites: int | None = None,
        **options: Unpack[RequestOptions],
    ) -> WriteResult | None:
        """Reads the latest record, and writes what `compute_change` returns unless the record has changed meanwhile.

        Otherwise it starts again, and after the timeout raises `ConditionFailedError`.
        Returns None, and writes nothing, if `compute_change` does.
        """
        deadline = time.monotonic() + options.get("timeout", self._timeout)
        attempt_count = 0
        while True:
            attempt_count += 1
            record = self.get(key, consistency="latest", **options)
            change = compute_change(record)
            if change is None:
                return None
            condition = {"if_absent": True} if record is None else {"if_version": record.version}
            try:
                return self._write_change(key, change, {**options, **condition, "sites": sites})
            except ConditionFailedError:
                if time.monotonic() >= deadline:
                    raise
            time.sleep(compute_backoff(attempt_count))

    def _write_change(self, key: str, change: Update | Delete, options: dict[str, Any]) -> WriteResult:
        if isinstance(change, Delete):
            return self.delete(key, **options)
        return self.update(
            key,
            change.fields,
            add_aliases=change.add_aliases,
            remove_aliases=change.remove_aliases,
            ttl_seconds=change.ttl_seconds,
            **options,
        )

    def _read_record(self, path: str, options: Mapping[str, Any]) -> Record | None:
        response = self._send_call(create_call("GET", path, options))
        return decode_record(response.parse_json(), options.get("fields")) if response.status == 200 else None

    def _send_write(self, method: str, prefix: str, key: str, body: object, options: Mapping[str, Any]) -> Any:
        call = create_call(method, encode_path(prefix, key), options, body)
        call.is_write = True
        return self._send_call(call).parse_json()
