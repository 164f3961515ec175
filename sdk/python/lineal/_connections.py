"""Single HTTP requests over persistent connections."""

import http.client
import json
import os
import selectors
import ssl
from collections import deque
from dataclasses import dataclass
from typing import Any

# Unlike select, poll takes any descriptor number. Unlike epoll, it needs one system call.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


@dataclass(frozen=True, slots=True)
class HttpRequest:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes | None = None


@dataclass(frozen=True, slots=True)
class HttpResponse:
    status: int
    session_token: str | None
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


@dataclass(frozen=True, slots=True)
class ConnectionFailure:
    """An attempt without a complete response."""

    code: str
    message: str
    maybe_sent: bool
    """False if no connection was established, so that the node cannot have the request."""


class ConnectionPool:
    """Has as many connections to a node as threads have used at once. Thread-safe."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self.is_closed = False
        self._tls_context = tls_context
        # A forked process must not use the connections of its parent.
        self._idle_by_process_and_node: dict[tuple[int, str], deque[http.client.HTTPConnection]] = {}

    def send_request(self, node: str, request: HttpRequest, timeout: float) -> HttpResponse | ConnectionFailure:
        if self.is_closed:
            return ConnectionFailure("closed", "the client is closed", maybe_sent=False)
        idle = self._idle_by_process_and_node.setdefault((os.getpid(), node), deque())
        connection = _take_connection(idle) or self._create_connection(node, timeout)
        maybe_sent = is_reusable = False
        try:
            if connection.sock is None:
                connection.connect()
            if connection.sock.gettimeout() != timeout:
                connection.sock.settimeout(timeout)
            maybe_sent = True
            connection.request(request.method, request.target, request.body, request.headers)
            response = connection.getresponse()
            body = response.read()
            is_reusable = not response.will_close
            return HttpResponse(response.status, response.getheader("lineal-session"), body)
        except (OSError, http.client.HTTPException) as error:
            code = "certificate_rejected" if isinstance(error, ssl.SSLCertVerificationError) else "connection_failed"
            return ConnectionFailure(code, f"{node}: {error}", maybe_sent)
        finally:
            if is_reusable and not self.is_closed:
                idle.append(connection)
            else:
                connection.close()

    def close(self) -> None:
        self.is_closed = True
        for idle in list(self._idle_by_process_and_node.values()):
            while connection := _take_connection(idle):
                connection.close()

    def _create_connection(self, node: str, timeout: float) -> http.client.HTTPConnection:
        if self._tls_context is None:
            return http.client.HTTPConnection(node, timeout=timeout)
        return http.client.HTTPSConnection(node, timeout=timeout, context=self._tls_context)


def _take_connection(idle: deque[http.client.HTTPConnection]) -> http.client.HTTPConnection | None:
    """Discards the connections that the node has closed, on which a write would have an unknown outcome."""
    while True:
        try:
            connection = idle.pop()
        except IndexError:
            return None
        with _Selector() as selector:
            selector.register(connection.sock, selectors.EVENT_READ)
            if not selector.select(0):
                return connection
        connection.close()
