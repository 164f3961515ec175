# 276. A pipeline of writes to one key is refused after 2 s

State: fixed

Found by a model tester of the clients. It came with the fix of [bug 27](027-queued-redis-write-outlives-deadline.md), and no release had it.

## How it showed

One connection to the standalone port of a cluster of two sites, on a loaded machine, one run each:

| Pipeline | 0.2.0 | This release | With the attempt |
| --- | --- | --- | --- |
| 1,000 `INCR`s of one key | All, in 2.1 s | 215 | All, in 6.3 s |
| 3,000 `HSET`s of one field | All, in 4.2 s | 717 | All, in 8.4 s |
| 1,000 `HSET`s of new fields | All, in 1.2 s | All, in 1.6 s | 764 |
| `redis-cli --pipe`, 20,000 short new keys | All, in 10.6 s | All, in 1.5 s | All, in 1.9 s |
| The same, 200,000 | All, in 105 s | All, in 14.6 s | 129,964, in 12.7 s |
| The same, 30,000 of 2 KB | All, in 16 s | All, in 2.6 s | All, in 3.2 s |

The load differed between the runs. The attempt did not apply to the last four rows, whose results depend on the load and on how much of the pipeline waits at its sender.

## Cause

The writes to one key take a commit each, one after another, and each has 2 s from its arrival. A later start could overwrite a write that followed its client's timeout.

## The attempt, which was undone

A write could start late if it provably overwrote nothing of another client. The front end followed a connection's writes that set the same fields of one key. While their versions were consecutive, nobody else had changed the record.
If that chain had begun before a write's deadline, the write got a new timeout, on the condition of the chain's last version. It could undo no write without effect either, such as the `HDEL` of an absent field, because all its fields had existed since before its deadline.

That part held. Another client changed or deleted the key 4.5 s into pipelines of 8,000 and 200,000 `HSET`s, `SET`s and `INCR`s, and its write was kept in 6 of 6. But a model tester found three regressions, all in plain use:

- **Doubled increments.** go-redis's timeout of 5 s covers a whole pipeline, and it then sends all of it again. 3,712 `INCR`s took a counter to 6,966, with no error. Any client with a timeout above 2 s relies on every write being answered within about 2 s.
- **Other keys were refused.** A chain held the connection's window. Behind 10,000 `INCR`s, 20 of 20 writes to another key were refused, after over 20 s. Ending the chain once another key waited brought that to 0.
- **Contended keys got slower.** The condition always failed there, so each write took two round trips, and 1 or 2 of 20 `HINCRBY`s failed in a pipeline that used to fit.

A `LATEST` read also no longer settled a write that its client had given up. The first regression has no general fix, because the node does not know a client's timeout. A definite refusal is better than a doubled write.

Rejected on paper: merging waiting writes into one, because versions and writes must match one to one (P9). Bug 27 explains why late writes that create keys, as in a bulk load, are unsafe.

## The fix

The writes overlap, and none starts late: [the design](../overlapping-writes.md). A bulk load names its connection `:bulk`.
Writes that change nothing or read first still take a turn each.

## Test

`LongPipelineTest`, `WriteChainScenarioTest`, `RequestDeadlineTest.runsTheLateWritesOfABulkLoad` and `FrontendClusterTest.pipelinedIncrementsOfOneKeyRunInOrder`.
