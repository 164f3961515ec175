# Thin SDKs for TypeScript and Python

## Problem

Of a model tester's 278 lines of a Node.js login service, 106 were a client: node selection, failover, backoff, refused against unknown outcomes, session tokens and read-modify-write.

## Decisions

The alternatives were not built unless a figure is given.

| Question | Choice | Instead of |
| --- | --- | --- |
| Protocol | HTTP, to any node | The native protocol, or routing by slot, which saves a hop but repeats the topology's logic in each language |
| HTTP library | `node:http` and `http.client` | `fetch`, whose URL parser rewrites the keys `.` and `..`, and which takes no CA without a dependency |
| Refused or unknown | A write is refused only if every attempt was refused or had no connection, or if the master has recorded its result | The last attempt's error, which calls an applied write refused when its node dies |
| Nodes of 0.2.1 | `connect` requires a finalized cluster | Trusting the header: 0.2.1 ignores `Idempotency-Key`, and would apply a repeat again |
| A node that hangs | It is suspended for 5 s, and then one request probes it | Health checks in the background, which need a thread in Python |
| Discovery | After a response, at that node, every 30 s | A timer, which would keep a process alive |
| Overlapping calls of a session | Keep each response's token until a request has sent it; a node merges them | Decoding tokens in each SDK, which would make their format public |
| Unknown options | An error | Ignoring them: a misspelled `ifVersion` would make a write unconditional |
| Tests | One JUnit class drives both installed packages through a small driver each | A test suite for each language, which would diverge, and could not kill nodes without a third copy of the cluster's tools |

With one of two nodes frozen for 13 s under 8 concurrent writers in TypeScript, no write failed in three runs of 30,000 to 60,000. In each, 9 took over a second, and the slowest 2.5 s.

## The login example under kills

`LoginServiceTest` runs 24 workers against services at two sites. Each round is a three-way race for one e-mail and name, and nine further requests, each with one expected status.

| Variant | Result |
| --- | --- |
| 3 workers, real password hashes, 4 kills, nodes that still ignored idempotency keys | Passed, so it was too weak: the time went into hashing, and few writes were in flight at a kill |
| 24 workers, cheap hashes, 20 kills | 2,379 races, each with one winner; 28,548 responses, all as expected |
| The same with up to 8 kills, and the SDK's `Idempotency-Key` header removed | Failed: a change of e-mail got 401 |

The committed test has 24 workers, cheap hashes and 4 kills.

## Timings

`benchmark.mjs` and `benchmark.py` in `lineal-sdk-test/src/test`, alternating, three runs of 2 s for each row. One site with two storage nodes, one queue node and 4 partitions, without TLS.
**The 32-core machine had a load average of 60 to 170, so these are only indicative.** Each cell has the range of the runs.

| Operation | TypeScript: p50, ms | p99, ms | Client CPU, µs | Python: p50, ms | p99, ms | Client CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `get` at `any`, 100 B | 0.20-0.23 | 1.8-3.3 | 186-228 | 0.19-0.27 | 1.5-2.8 | 144-214 |
| `get` at `latest`, 100 B | 0.19-0.27 | 1.4-3.6 | 105-149 | 0.39-0.49 | 2.7-2.8 | 231-282 |
| `put`, 100 B | 3.4-5.4 | 9-33 | 1,021-1,168 | 3.2-4.0 | 9-14 | 717-774 |
| `get` at `latest`, 1 MB | 6.1-8.6 | 19-26 | 4,394-4,587 | 6.3-8.1 | 12-18 | 3,373-3,995 |
| `put`, 1 MB | 20-29 | 36-70 | 5,214-6,937 | 24-30 | 50-53 | 3,753-4,484 |

| 32 concurrent calls in one process, 100 B | TypeScript, per second | Python, per second |
| --- | --- | --- |
| `get` at `any` | 4,685-9,416 | 858-1,396 |
| `put` | 1,715-2,773 | 554-790 |

The worst gap is Python with threads: 32 of them read less than one does (2,359 to 3,829 a second), at three times the CPU for each read. The likely cause is the handover of the interpreter lock at each
system call; it was not profiled. Use processes for throughput. [The feed's timings](http-feed.md#timings) have their own entry.
