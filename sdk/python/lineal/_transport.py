"""Node discovery, failover and retries."""

import json
import math
import random
import time
import uuid
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote, urlencode

from ._connections import ConnectionFailure, ConnectionPool, HttpRequest, HttpResponse
from ._errors import RefusedError, UnknownOutcomeError
from ._nodes import NodeSelector
from ._outcomes import classify_failure, parse_problem

# All times are in seconds.
DEFAULT_ATTEMPT_TIMEOUT = 2.0
# A node that answers at the end of an attempt's timeout can still say that it has refused.
RESPONSE_MARGIN = 0.5
# A shorter last attempt would often turn a refusal into an unknown outcome.
MIN_ATTEMPT_TIMEOUT = 0.1
MAX_BACKOFF = 0.5
DISCOVERY_INTERVAL = 30


@dataclass(slots=True)
class Call:
    method: str
    path: str
    parameters: list[tuple[str, object]] = field(default_factory=list)
    headers: dict[str, str] = field(default_factory=dict)
    body: object = None
    timeout: float | None = None
    attempt_timeout: float | None = DEFAULT_ATTEMPT_TIMEOUT
    """The longest `timeout_ms` of an attempt, or None for an endpoint without that parameter."""
    retry_timeout: float | None = None
    """Replaces `attempt_timeout` after the first attempt."""
    wait: float = 0
    """The time for which the node may hold the request in addition."""
    is_write: bool = False
    idempotency_key: str | None = None


def check_timeout(timeout: float) -> float:
    if not timeout > 0:
        raise ValueError(f"timeout is {timeout}; expected a positive number of seconds")
    return timeout


def compute_backoff(attempt_count: int) -> float:
    """Returns a random delay whose bound doubles with each attempt."""
    return random.uniform(0, min(0.005 * (1 << min(attempt_count, 16)), MAX_BACKOFF))


class Transport:
    """Repeats a call at the nodes of one site until it has a result, or its timeout ends. Thread-safe."""

    def __init__(self, seeds: list[str], connections: ConnectionPool, token: str | None, timeout: float) -> None:
        self.timeout = check_timeout(timeout)
        self._connections = connections
        self._selector = NodeSelector(seeds)
        self._headers = {} if token is None else {"authorization": f"Bearer {token.strip()}"}
        self._discovery_time = math.inf

    def connect(self, uses_discovery: bool) -> None:
        """Refuses a cluster that may have a node of release 0.2, which would apply a repeated write again."""
        try:
            node_list = self.send_call(Call("GET", "/v1/nodes", attempt_timeout=None)).parse_json()
        except RefusedError as error:
            if error.code != "unknown_path":
                raise
            node_list = {}
        if not node_list.get("finalized"):
            raise RefusedError("expected a cluster of release 0.3 whose upgrade is finalized", "upgrade_not_finalized")
        if uses_discovery:
            self._set_members(node_list)

    def send_call(self, call: Call) -> HttpResponse:
        """Returns a response with status 200, or with the code `not_found`."""
        deadline = time.monotonic() + (self.timeout if call.timeout is None else check_timeout(call.timeout))
        headers = self._headers | call.headers
        body = None if call.body is None else json.dumps(call.body, ensure_ascii=False).encode()
        if call.is_write:
            headers["idempotency-key"] = call.idempotency_key or _generate_idempotency_key()
        maybe_applied = call.idempotency_key is not None
        node = None
        attempt_count = 0
        while True:
            attempt_count += 1
            node = self._selector.select_node(node)
            result = self._send_attempt(node, call, headers, body, deadline)
            if isinstance(result, HttpResponse) and _is_result(result):
                self._refresh_members(node, deadline)
                return result
            failure = classify_failure(result)
            maybe_applied = failure.excludes == "none" or (maybe_applied and failure.excludes != "all")
            # A new key expires too, for some seconds after a drain, a purge or a takeover.
            needs_new_key = failure.error.code == "idempotency_key_expired" and not maybe_applied
            if needs_new_key:
                headers["idempotency-key"] = _generate_idempotency_key()
            call.attempt_timeout = call.retry_timeout or call.attempt_timeout
            backoff = compute_backoff(attempt_count)
            if (
                not (failure.is_transient or needs_new_key)
                or (failure.error.code == "certificate_rejected" and attempt_count >= len(self._selector.members))
                or time.monotonic() + backoff + MIN_ATTEMPT_TIMEOUT > deadline
            ):
                if call.is_write and maybe_applied:
                    message = f"the write is applied once or not at all: {failure.error.args[0]}"
                    raise UnknownOutcomeError(message, headers["idempotency-key"])
                raise failure.error
            time.sleep(backoff)

    def close(self) -> None:
        self._connections.close()

    def _send_attempt(
        self, node: str, call: Call, headers: dict[str, str], body: bytes | None, deadline: float
    ) -> HttpResponse | ConnectionFailure:
        timeout = min(max(deadline - time.monotonic(), 0.001), call.attempt_timeout or DEFAULT_ATTEMPT_TIMEOUT)
        parameters = call.parameters + ([("timeout_ms", math.ceil(timeout * 1000))] if call.attempt_timeout else [])
        request = HttpRequest(call.method, f"{call.path}?{urlencode(parameters, quote_via=quote)}", headers, body)
        result = self._connections.send_request(node, request, timeout + call.wait + RESPONSE_MARGIN)
        if isinstance(result, HttpResponse):
            self._selector.record_response(node)
        else:
            self._selector.record_failure(node)
        return result

    def _refresh_members(self, node: str, deadline: float) -> None:
        """Asks `node`, which has just answered, for the site's members if that is due and the call has time."""
        now = time.monotonic()
        if now < self._discovery_time or now > deadline:
            return
        self._discovery_time = now + DISCOVERY_INTERVAL
        result = self._connections.send_request(node, HttpRequest("GET", "/v1/nodes", self._headers), RESPONSE_MARGIN)
        if isinstance(result, HttpResponse) and result.status == 200:
            self._set_members(result.parse_json())

    def _set_members(self, node_list: Any) -> None:
        self._selector.members = [member["address"] for member in node_list["nodes"]]
        self._discovery_time = time.monotonic() + DISCOVERY_INTERVAL


def _generate_idempotency_key() -> str:
    return f"{time.time_ns() // 1_000_000}:{uuid.uuid4()}"


def _is_result(response: HttpResponse) -> bool:
    return response.status == 200 or (response.status == 404 and parse_problem(response).get("code") == "not_found")
