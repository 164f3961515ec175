"""Conversions between the SDK's values and those of the HTTP API."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any
from urllib.parse import quote

from ._transport import Call
from ._types import Record

# The options that are query parameters of the same name.
PARAMETER_NAMES = {"consistency", "encoding", "sites", "ttl_seconds", "min_version", "cursor", "limit"}

# The options that repeat a query parameter.
PARAMETER_BY_LIST_OPTION = {
    "fields": "fields",
    "aliases": "alias",
    "add_aliases": "alias",
    "remove_aliases": "remove_alias",
}


def encode_path(prefix: str, key: str) -> str:
    return f"/v1/{prefix}/{quote(key, safe='')}"


def check_list(name: str, values: Iterable[str]) -> list[str]:
    """Refuses a string, which type checkers accept as a sequence of strings."""
    if isinstance(values, str):
        raise TypeError(f"{name} is a string; expected a list of strings")
    return list(values)


def create_call(method: str, path: str, options: Mapping[str, Any], body: object = None) -> Call:
    call = Call(method, path, body=body)
    conditions = []
    for name, value in options.items():
        if name in PARAMETER_NAMES:
            call.parameters += [] if value is None else [(name, value)]
        elif name in PARAMETER_BY_LIST_OPTION:
            call.parameters += [(PARAMETER_BY_LIST_OPTION[name], element) for element in check_list(name, value)]
        elif name == "timeout":
            call.timeout = value
        elif name == "idempotency_key":
            call.idempotency_key = value
        elif name == "if_version":
            conditions.append(("if-match", f'"{value}"'))
        elif name in ("if_present", "if_absent"):
            conditions += [("if-match" if name == "if_present" else "if-none-match", "*")] if value else []
        else:
            raise TypeError(f"unknown option {name}")
    if len(conditions) > 1:
        raise TypeError("if_version, if_present and if_absent exclude each other")
    call.headers.update(conditions)
    return call


def decode_version(json: Any) -> tuple[str, int, str]:
    """Returns the key, the version and the master site."""
    return json.get("key") or json["key_base64"], json["version"], json["master_site"]


def decode_expiry(json: Any) -> datetime | None:
    return datetime.fromisoformat(json["expires_at"]) if "expires_at" in json else None


def decode_record(json: Any, field_names: Sequence[str] | None = None) -> Record:
    """A node returns more than `field_names` if they are none, or if one has a comma."""
    fields = json["fields"]
    return Record(
        *decode_version(json),
        fields if field_names is None else {name: fields[name] for name in field_names if name in fields},
        json.get("aliases", []),
        decode_expiry(json),
        "utf8" if "key" in json else "base64",
    )
