# Retries and ordering in the Java client

## Problem

A failover must cost a client only milliseconds beyond the election, so the client resends requests whose first attempt may still be alive. That must not turn "may have been applied" into "failed" (T3), reorder one user's writes (T4), or cost much per request: the budget is 1.5 us per read.

Only the chosen design was built. The alternatives below were rejected by argument, not by measurement.

## When a failure is definite

The obvious design is a flag that is set when an attempt is abandoned. But in a planned handover the new topology can arrive before the old leader's `NOT_LEADER`. The flag would then be set for a write that was in fact refused, and a failed `ifAbsent` would retry for its whole timeout and end as unknown.

`WriteCall` counts unresolved attempts instead. Sending adds one; any reply but `UNKNOWN` subtracts one, including a late reply to an abandoned attempt. A failure is definite at zero, or when the expected version is obsolete. The request ID holds the call and the attempt separately, so that late replies can be matched.

Requests are held back from a node that has left a ping unanswered for about 150 ms. A write that was never sent is a definite refusal; one that sits in a frozen process is unknown. Silence is counted in checks, not in time, so that a pause of the client is not mistaken for it.

`NOT_LEADER` always backs off, from 4 to 64 ms. It needs no fast path, because every topology push, handshake and disconnection reroutes all calls at once.

## Routing

Remembering the highest epoch ever seen would strand a client if a site's epochs restarted. The leader is instead recomputed from the current views of the connected nodes. The client subscribes to every node, so the new leader itself announces a failover.

## Order

Writes queue per (session, key). A queue per key alone would limit a hot key to one write per commit latency for a whole web server. Two races have tests:

- A write made on the I/O thread skips the submission queue, and could overtake an earlier write from another thread. It drains that queue first.
- A slow read can return version 4 after the session wrote version 5 and evicted the key from its token. Listing the key at 4 would lose the guarantee, so an operation that overlapped an eviction does not list a new key.

## Cost

There is no timer or map entry per read: the request ID indexes an array, and a 4 ms tick scans an array of due times. A write has one map entry, for its order.

CPU time of the I/O thread per `MONOTONIC` read of a 2 KB record, issued from callbacks against a real two-site cluster. JDK 25, parallel collector, whose threads are not counted. The machine had a load average of 60 on 32 cores, so these are indicative. Two runs of 1.5 s each after warm-up:

| Reads in flight | Session | Total, us | Of which user, us | Allocated, bytes |
| --- | --- | --- | --- | --- |
| 1,024 | none | 1.61, 1.66 | 0.97, 0.96 | 2,440 |
| 1,024 | a new one per read | 1.89, 1.98 | 1.37, 1.42 | 2,530 |
| 64 | none | 3.69, 2.68 | 1.51, 1.11 | 2,460 |

This misses the budget. Batching matters most. The reply's own array is about 90% of the allocation; `ReadOptions.withBorrowedRecord`, added after these runs, removes it by lending the callback a reused buffer.
