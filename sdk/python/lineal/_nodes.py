"""The choice of a storage node, which is identified by its HOST:PORT."""

import random
import threading
import time

SUSPENSION_SECONDS = 5


class NodeSelector:
    """Selects the node for each attempt. Thread-safe."""

    def __init__(self, seeds: list[str]) -> None:
        self.members = seeds
        self._seeds = seeds
        self._suspension_end_by_node: dict[str, float] = {}
        self._turn = random.randrange(1000)
        self._lock = threading.Lock()

    def select_node(self, previous: str | None) -> str:
        """Prefers members to seeds, and another node to `previous`. If all are suspended, takes the earliest."""
        with self._lock:
            now = time.monotonic()
            ends = self._suspension_end_by_node
            nodes = self.members + self._seeds
            candidates = (
                [node for node in self.members if ends.get(node, now) <= now and node != previous]
                or [node for node in nodes if ends.get(node, now) <= now]
                or [min(nodes, key=ends.__getitem__)]
            )
            self._turn += 1
            selected = candidates[self._turn % len(candidates)]
            if selected in ends:
                # Only this attempt probes a node that may still hang.
                ends[selected] = now + SUSPENSION_SECONDS
            return selected

    def record_failure(self, node: str) -> None:
        with self._lock:
            self._suspension_end_by_node[node] = time.monotonic() + SUSPENSION_SECONDS

    def record_response(self, node: str) -> None:
        with self._lock:
            self._suspension_end_by_node.pop(node, None)
