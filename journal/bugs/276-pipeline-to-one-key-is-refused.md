# 276. A pipeline of writes to one key was refused after 2 s

State: partly fixed

Found by a model tester of the clients. It came with the fix of [bug 27](027-queued-redis-write-outlives-deadline.md), and no release had it.

## How it showed

One connection to the standalone port of a cluster of two sites, on a loaded machine, one run each:

| Pipeline | 0.2.0 | Before the fix | After |
| --- | --- | --- | --- |
| 1,000 `INCR`s of one key | All, in 2.1 s | 215 | All, in 6.3 s |
| 3,000 `HSET`s of one field | All, in 4.2 s | 717 | All, in 8.4 s |
| 1,000 `HSET`s of new fields | All, in 1.2 s | All, in 1.6 s | 764 |
| `redis-cli --pipe`, 20,000 short new keys | All, in 10.6 s | All, in 1.5 s | All, in 1.9 s |
| The same, 200,000 | All, in 105 s | All, in 14.6 s | 129,964, in 12.7 s |
| The same, 30,000 of 2 KB | All, in 16 s | All, in 2.6 s | All, in 3.2 s |

The load differed between the runs. The fix does not apply to the last four rows, whose results depend on the load and on how much of the pipeline waits at its sender.

## Cause

The writes to one key take a commit each, one after another, and each has 2 s from its arrival. A later start could overwrite a write that followed its client's timeout.

## Fix

A write may start late if it provably overwrites nothing of another client. `WriteChain` follows a connection's writes that set the same fields of one key. While their versions are consecutive, nobody else has changed the record.
If the chain began before a write's deadline, that write gets a new timeout, on the condition of the chain's last version.

Bug 27 had rejected a version condition, because a write without effect takes no version: a late `HSET` could undo the `HDEL` of an absent field, or the `DEL` of an absent key. That cannot happen here,
because every field of the late write has existed since before its deadline. Setting a field to its current value does take a version. A write that sets an expiry time is never late, because it could undo an `EXPIRE ... GT` without effect.

A chain ends at a failure, after 2 s without progress, and in three cases in which it would harm others:

- The node drains.
- Another write of the connection has timed out, so a flood for one key cannot get all others refused for ever.
- The node has stopped reading the connection, at 4 MiB. Further writes would wait at their sender, where their age is unknown, and would run unconditionally once the chain broke.

## What remains

Late writes that create keys or fields are still refused, as bug 27 explains: a bulk load, or `HSET`s of different fields of one hash. So are those to a key that another client writes too.
Serving them needs the master to remember writes without effect. Rejected on paper: merging waiting writes into one, because versions and writes must match one to one (P9).

## Cost

A client that gives up on such a write cannot assume that it ends within 2 s. It can still be applied later, though never over another write. So a `LATEST` read does not settle it; a repeat of the write does.

## Test

`WriteChainTest` and `LongPipelineTest`. On real processes, another client changed or deleted the key 4.5 s into pipelines of 8,000 and 200,000 `HSET`s, `SET`s and `INCR`s on an open connection. Its write was kept in 6 of 6.
`LongPipelineTest.servesALateWriteThatCreatesAField` is expected to fail.
