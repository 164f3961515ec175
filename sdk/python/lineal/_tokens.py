"""The tokens of a session."""

import threading

from ._connections import HttpResponse
from ._transport import Call, Transport

# More tokens could exceed a node's limit on the size of headers.
MAX_TOKENS_PER_REQUEST = 8


class SessionTokens:
    """Calls that overlap each add one token, and the next call merges them. Thread-safe."""

    def __init__(self, transport: Transport, text: str) -> None:
        self._transport = transport
        self._tokens = {token.strip() for token in text.split(",")} - {""}
        self._lock = threading.Lock()

    def send_call(self, call: Call) -> HttpResponse:
        return self._exchange_tokens(call, self.merge_tokens(MAX_TOKENS_PER_REQUEST, call.timeout))

    def merge_tokens(self, max_count: int, timeout: float | None = None) -> list[str]:
        """Returns at most `max_count` tokens that cover every call that has completed before this one."""
        with self._lock:
            tokens = list(self._tokens)
        while len(tokens) > max_count:
            sent, tokens = tokens[:MAX_TOKENS_PER_REQUEST], tokens[MAX_TOKENS_PER_REQUEST:]
            response = self._exchange_tokens(Call("GET", "/health/live", timeout=timeout, attempt_timeout=None), sent)
            tokens.append(response.session_token or ",".join(sent))
        return tokens

    def _exchange_tokens(self, call: Call, sent: list[str]) -> HttpResponse:
        if sent:
            call.headers["lineal-session"] = ",".join(sent)
        response = self._transport.send_call(call)
        if response.session_token is not None:
            with self._lock:
                self._tokens = self._tokens.difference(sent) | {response.session_token}
        return response
