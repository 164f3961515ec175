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
