"""The client and its sessions."""

import ssl
from collections.abc import Iterator, Sequence
from typing import Literal, Self, Unpack
from urllib.parse import urlsplit

from ._connections import ConnectionPool
from ._encoding import check_list, create_call, decode_record
from ._feed import FeedBatch, read_feed
from ._operations import RecordOperations
from ._tokens import SessionTokens
from ._transport import Transport
from ._types import Record, RequestOptions

SCAN_PAGE_SIZE = 1000


class Session(RecordOperations):
    """One user's operations. No read returns an older version than the session has seen, except at the level `any`."""

    def __init__(self, transport: Transport, token: str) -> None:
        self._tokens = SessionTokens(transport, token)
        super().__init__(self._tokens.send_call, transport.timeout)

    def get_token(self) -> str:
        """Returns a text for a cookie, valid at every site. It asks a node only if operations have overlapped."""
        return ",".join(self._tokens.merge_tokens(1))


class LinealClient(RecordOperations):
    """A client of one site. One instance serves all threads of a process."""

    def __init__(self, transport: Transport) -> None:
        super().__init__(transport.send_call, transport.timeout)
        self._transport = transport

    @classmethod
    def connect(
        cls,
        urls: Sequence[str],
        *,
        token: str | None = None,
        ca: str | None = None,
        timeout: float = 10,
        discovery: bool = True,
    ) -> Self:
        """Waits, for at most `timeout`, until one of the nodes at `urls` has listed its site's members.

        Args:
            urls: Storage nodes of one site, such as `http://127.0.0.1:7001`.
            token: The token of an identity. It needs `https`.
            ca: The content of the cluster's `ca.pem`. The default is the system's list of authorities.
            timeout: The seconds for all attempts of one operation.
            discovery: False sends requests only to `urls`, as a load balancer needs.
        """
        uses_tls, seeds = _parse_urls(check_list("urls", urls))
        if not uses_tls and (token is not None or ca is not None):
            raise ValueError("token and ca need urls that start with https://")
        connections = ConnectionPool(ssl.create_default_context(cadata=ca) if uses_tls else None)
        transport = Transport(seeds, connections, token, timeout)
        try:
            transport.connect(discovery)
        except BaseException:
            transport.close()
            raise
        return cls(transport)

    def create_session(self, token: str | None = None) -> Session:
        """Starts one user's session, or continues it from the results of `get_token`, separated by commas."""
        return Session(self._transport, token or "")

    def scan(self, **options: Unpack[RequestOptions]) -> Iterator[Record]:
        """Returns every record of the site, at the level `any`. It is not a snapshot. The timeout is for each page."""
        cursor = None
        while True:
            call = create_call("GET", "/v1/records", {**options, "cursor": cursor, "limit": SCAN_PAGE_SIZE})
            call.attempt_timeout = None
            page = self._transport.send_call(call).parse_json()
            yield from map(decode_record, page["records"])
            cursor = page["next_cursor"]
            if cursor is None:
                return

    def read_feed(
        self,
        *,
        position: str | None = None,
        start: Literal["snapshot", "current"] = "snapshot",
        part: str = "1/1",
        timeout: float = 120,
    ) -> Iterator[FeedBatch]:
        """Returns the writes of all sites, in version order per key. An idle feed has an empty batch every 2 s.

        After a `RefusedError` with the code `position_lost`, discard the consumer's records and start with a snapshot.

        Args:
            position: That of the last batch that the consumer has processed.
            start: Applies without `position`. `snapshot` starts with every existing record.
            part: `"2/4"` selects the second quarter of the partitions.
            timeout: The seconds for which a batch may fail before the feed raises.
        """
        return read_feed(self._transport, position, start, part, timeout)

    def close(self) -> None:
        """Closes the connections. A running operation ends after its current attempt."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _parse_urls(texts: list[str]) -> tuple[bool, list[str]]:
    """Returns whether the scheme is https, and each HOST:PORT."""
    urls = [urlsplit(text.strip()) for text in texts]
    for index, url in enumerate(urls):
        has_extras = url.username is not None or url.path.strip("/") or url.query or url.fragment
        if url.scheme not in ("http", "https") or not url.hostname or url.port == 0 or has_extras:
            raise ValueError(f"urls[{index}] is invalid; expected http://HOST:PORT or https://HOST:PORT")
    if len({url.scheme for url in urls}) != 1:
        raise ValueError("urls must have at least one element, and all must have the same scheme")
    return urls[0].scheme == "https", [url.netloc for url in urls]
