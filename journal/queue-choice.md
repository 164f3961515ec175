# The choice of queue

BookKeeper was later replaced: see [queue-protocol.md](queue-protocol.md).

## Problem

A partition log needs one writer, a fence, an fsync on a majority, and no stall when one of three
nodes dies or freezes. Opening it is the pause that clients see in a failover or a handover.

## Earlier measurements

These were taken before this code existed, on ten cores and a shared disk, mostly in single runs. I
did not repeat them.

| Queue | 5,000 appends/s of 9 KB, p50 / p99 ms | Longest stall with one node frozen |
| --- | --- | --- |
| Kafka 4.4, 32 partitions; 3 partitions | 141 / 300; 27 / 52 | 23 s by default; 0.9 s tuned, with fsync off |
| Ratis 3.2, 32 groups; 1 group | 52 / 214; 9.3 / 31 | 0.6 s at best, with a failover of our own |
| BookKeeper 4.18 | 6.4 / 85 | 134 ms tuned; by default appends fail |

Kafka fences only inside transactions, at 22 ms each. On Ratis we would write coalescing, failover,
fencing, reads and trimming. BookKeeper has no leader on the append path, so it was chosen.

## What is used of BookKeeper

Its client (quorum appends, fencing, recovery, speculative reads, digests), protocol and server.
Its storage is replaced (queue-disk-use.md). Its metadata layer is replaced too:

- **No ensemble changes.** A ledger is on all of the site's nodes, so its metadata is a constant that
  `FixedEnsembleDriver` computes. The one real fact, where a ledger ends, is decided by the same
  compare-and-set that claims the next epoch. An open writes to ZooKeeper once. By my count the stock
  path writes at least four times (in recovery, closed, new ledger, chain); I did not time it.
- **No rollover.** The plan was a chain of pre-created ledgers, because a stock bookie deletes only
  whole ledgers. Our storage trims by entry, so an epoch is one ledger, and the failures of a
  rollover during a ZooKeeper outage cannot occur. The price is one rule: recovery reads forward from
  the committed position carried by the last stored entry, so the writer never trims past that.
  Otherwise a fully trimmed ledger would look empty, and positions would be reused.
- Neither of these two was enforced at first; [library-assumptions.md](library-assumptions.md) has the faults and the fixes.
- **One ZooKeeper session per peer.** A single session stays with a frozen peer for two thirds of its
  timeout, and then sleeps before it reconnects. Requests are repeated at the next peer after 40 ms.

| Open of one log, busy machine | Time | Earlier, tuned stock client, 32 logs |
| --- | --- | --- |
| Healthy, 8 entries in flight (21 runs) | median 40, maximum 77 ms | 180-330 ms |
| A follower's node frozen (21 runs) | median 77, maximum 108 ms | 139 ms, if the session was elsewhere |
| The ZooKeeper leader frozen (3 runs) | 1.05-1.28 s | 2.1-2.8 s |
| The ZooKeeper leader killed (1 run) | 0.29 s | 1.7 s |

## What failed

- I set `recoveryReadBatchSize` to 12, to pay for a frozen bookie once instead of once per entry. The
  frozen-node test then timed out after 3 s. BookKeeper keeps one "heard from" set per batch, so a
  bookie that returns one entry suppresses the speculative reads of the entries that it lacks. The
  earlier measurements had used 1, and so do we again.
- `setAllocatorPoolingConcurrency` writes to the key of the pooling policy in 4.18.2, and the client
  then fails to start.

## Found in the source

The V2 server reports "no such entry" without waiting for the fence that the same request started.
Our index shows only durable entries, so `JournalBookie.fenceLedger` blocks until the fence and every
add before it are durable.
