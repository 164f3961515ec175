# Latency and queue metrics

## Latency of native requests

Only HTTP and Redis requests had a histogram, so most of the traffic had none. Timing every request
takes two clock reads, an allocation and a shared histogram, on a path of about a microsecond.

| Option | Result |
| --- | --- |
| Time every request | Rejected for that cost, without a measurement |
| Time the first request after each timer tick | Free, but that is the first of a batch, and a quiet second would weigh as much as a busy one |
| Time every 61st request of a replica | Chosen. The others pay a decrement and a branch. 61 is prime, so a client that alternates reads and writes is sampled evenly |

The histograms are per node. Per partition they would be 100,000 series at 256 partitions and five sites.

## Queue nodes

Losing a queue node is lost redundancy, and nothing reported it. An HTTP port on queue nodes would need
another setting, TLS and token checks. Instead the readiness request of the repair port returns the
journal's statistics, and the storage nodes export them. The price is one copy of each series per storage
node. They poll in the background: on a scrape, a frozen queue node would delay `/v1/status` by 1 s of
its 1.5 s timeout, and make healthy storage nodes look unreachable.

## Testing with real programs

Selenium is in a module of its own, so that its dependencies cannot change the versions in the archive,
and so that `bin/test` needs no browser. Prometheus listens on port 0, and the test reads the port from
its log, because a port that was free a moment ago may be taken. The tests wait for an alert to be
pending, not firing: `promtool` tests the durations without waiting for them.
