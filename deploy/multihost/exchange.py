"""A bare TCP exchange of the size of a read, between generator machines and storage machines."""

import socket
import socketserver
import threading
import time
from collections import deque

from plan import Host

REQUEST_BYTES = 64
REPLY_BYTES = 2300
INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 5


class _ReplyHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        try:
            while self.rfile.read(REQUEST_BYTES):
                self.wfile.write(bytes(REPLY_BYTES))
        except ConnectionError:
            return


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


def start_server(host: Host) -> None:
    server = _Server((host.address, host.exchange_port), _ReplyHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


class ExchangeTimer:
    """Times ten exchanges a second with each target, on a thread for each."""

    def __init__(self, targets: list[Host]) -> None:
        self._results: deque[float | None] = deque()
        for target in targets:
            threading.Thread(target=self._time_exchanges, args=(target,), daemon=True).start()

    def remove_results(self) -> list[float | None]:
        """Returns the milliseconds of each exchange since the last call, or None for a failed one."""
        return [self._results.popleft() for _ in range(len(self._results))]

    def _time_exchanges(self, target: Host) -> None:
        while True:
            try:
                with socket.create_connection((target.address, target.exchange_port), TIMEOUT_SECONDS) as connection:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self._use_connection(connection)
            except OSError:
                self._results.append(None)
                time.sleep(1)

    def _use_connection(self, connection: socket.socket) -> None:
        replies = connection.makefile("rb")
        due_time = time.monotonic()
        while True:
            start_time = time.monotonic()
            connection.sendall(bytes(REQUEST_BYTES))
            if len(replies.read(REPLY_BYTES)) < REPLY_BYTES:
                raise ConnectionResetError
            end_time = time.monotonic()
            self._results.append(round(1000 * (end_time - start_time), 2))
            # The requests that were due during a stall count with their wait, as in an open loop.
            while (due_time := due_time + INTERVAL_SECONDS) < end_time:
                if due_time > start_time:
                    self._results.append(round(1000 * (end_time - due_time), 2))
            time.sleep(max(0.0, due_time - time.monotonic()))
