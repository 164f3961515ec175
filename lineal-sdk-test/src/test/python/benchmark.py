"""Times the installed Python SDK at the node whose URL is the argument. journal/sdks.md has the results."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from lineal import LinealClient

DURATION_SECONDS = 2
KEY_COUNT = 64


def measure_operation(name, concurrency, run_operation):
    latencies = []
    start, cpu_start = time.monotonic(), time.process_time()

    def run_worker(_):
        while (now := time.monotonic()) < start + DURATION_SECONDS:
            run_operation(f"timed:{random.randrange(KEY_COUNT)}")
            latencies.append(time.monotonic() - now)

    with ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(run_worker, range(concurrency)))
    rate = len(latencies) / (time.monotonic() - start)
    cpu = (time.process_time() - cpu_start) * 1e6 / len(latencies)
    p50, p99 = (sorted(latencies)[int(len(latencies) * share)] * 1000 for share in (0.5, 0.99))
    print(f"{name} x{concurrency}: {rate:.0f}/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms, {cpu:.0f} us of CPU")


with LinealClient.connect([sys.argv[1]]) as client:
    feed_start = time.monotonic()
    event_count = 0
    for batch in client.read_feed():
        event_count += len(batch.events)
        if batch.current:
            break
    print(f"snapshot: {event_count} events in {(time.monotonic() - feed_start) * 1000:.0f} ms")

    for size in (1_000_000, 100):
        put_record = partial(client.put, fields={"value": "x" * size})
        for index in range(KEY_COUNT):
            put_record(f"timed:{index}")
        for concurrency in (1,) if size > 100 else (1, 32):
            measure_operation(f"put {size} B", concurrency, put_record)
            measure_operation(f"get any {size} B", concurrency, partial(client.get, consistency="any"))
            measure_operation(f"get latest {size} B", concurrency, client.get)
