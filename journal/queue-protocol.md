# The queue's own quorum protocol

## Problem

By 0.1.0 we used only BookKeeper's client and wire server ([queue-choice.md](queue-choice.md)), through their internals.
The client had allowed one loss of acknowledged writes and one leak ([library-assumptions.md](library-assumptions.md),
[fault-check.md](fault-check.md)). Then four more faults were reproduced:

| Input | Result | Cause in the client |
| --- | --- | --- |
| A queue node listens at another's old address | A write committed on one node of three, and was lost | An address is the node's identity |
| A host vanishes, and its node returns elsewhere | Stopping a second node failed writes for 889 s, with all nodes ready | A silent connection is never closed |
| Name lookups take 5 s, and one node is down | Shards stalled for 5 s every 35 s | Its worker resolves names; TLS adds a reverse lookup |
| A slow node becomes needed | 3.7 s without a commit | Up to 64 MiB of committed entries are queued before the next one |

## Options

| Option | Verdict |
| --- | --- |
| Patch BookKeeper: an auth provider for the handshake, a resolver, and an idle handler put in its pipeline | Not built. It needs three more hooks into internals, cannot drop a slow node's queue, and stays outside any simulation |
| Our own protocol, with the same journal, ledger chain and stored entries | Chosen |

It is BookKeeper's algorithm for a fixed ensemble, so old ledgers recover as before. An entry keeps its 36-byte header; the
ledger length in it was never read, and is now 0. `MessageCodecTest` parses an entry that BookKeeper 4.18.2 produced.

| | BookKeeper | Own protocol |
| --- | --- | --- |
| Two addresses lead to one node, and the third node stops | The append commits | It fails (`LedgerConnectionTest`) |
| Checked by | Reading its source | A seeded simulation, which must also find 7 planted bugs |
| Thread hand-offs per append in the storage node | 4 | 0 |
| Client CPU per append, three runs | 0.18, 0.21, 0.24 ms | 0.13, 0.17, 0.17 ms |
| CPU of the three nodes per append | 0.42, 0.43, 0.49 ms | 0.41, 0.52, 0.60 ms |
| Append p50 in the last interval | 4.0, 3.0, 2.4 ms | 3.3, 2.1, 1.5 ms |
| Worst latency in the first 10 s, with cold JVMs | 3.5, 1.7, 1.3 s | 0.46, 0.67, 0.49 s |
| Our lines for this job | 1,240 | 2,560, and 980 of tests |
| Libraries in the archive | 121 MB | 108 MB, about 30 jars fewer |
| Entries per ledger | 2^30, then a new epoch | No limit |

The timings are from `QueueBenchmark DIRECTORY 1 70 1500` (1,000 appends/s of 15 KB), run alternately, with a Netty loop as the owner
thread for both. CPU is the mean of the last three intervals. The load average was 115 to 180 on 32 cores, so they are only indicative.

The client is about a quarter cheaper. The nodes are not: they were equal or up to 22% dearer. 55% of their I/O thread's time is in the
kernel. My guess is that entries which arrive sooner share fewer syncs; I did not count them. Our code doubled.

The first benchmark of the new client showed 750 appends/s. That was the benchmark: Netty refuses a negative initial delay, so one log never started.

## A slow node

Entries that were committed without a node are useless to commits, but a node that becomes needed must store them first.

| Option | Verdict |
| --- | --- |
| A fixed byte limit | By arithmetic: 1 MiB is a second on a slow disk, and a 10 ms delay on a fast one |
| A window on all unanswered bytes, halved when replies are late | By reasoning: if all disks are slow to sync, it throttles the nodes that are needed |
| Stop sending after 200 ms of lag | By arithmetic: at 15 MB/s to a disk of 1 MiB/s, that is 3 s of work |
| Count only committed entries; stop at 200 ms of lag, drop the limit to 64 KiB, and grow it with timely replies | Chosen (`Backlog`). In simulation, a disk of 1 MiB/s under 3.75 MB/s pauses commits for under 0.6 s |

That was not enough on a real disk. `lineal check --scenario slow-queue-node --sites 1` caps one node at 20 IOPS, kills another, and allows a gap of 2 s.

| Build | Longest write gap | Load average |
| --- | --- | --- |
| `Backlog` alone | 2,142 ms | about 150 |
| Repair sizes its steps by the disk's speed (`CopyStepSize`), in place of 2 MiB | 1,103 ms | about 70 |
| Also: a slow disk is synced by the journal's thread, and a needed node gets new entries before its backlog is stored | 1,897 and 1,406 ms | about 200 and 140 |

The noise hides what each change gains. The last was made for the first run's logs: the node synced on its I/O thread, missed its pings, and
every replica of the site alternated between ready and not ready while commits went on. One more run of the last build failed with a gap of 58 s.
That gap ended before the fault began, at a load average of 600, and the checker's own threads completed no call for 40 s.

## A slow node that fills a spare segment

At three sites the scenario still failed in some runs. A failed run's history shows latencies of 0.4 to 1 s, and 5 s after the kill one write
that timed out. The suspect is the 32 MiB of zeros for a new spare, which compete with the journal for the 20 IOPS. The fill now pauses after
each slow write for three times its duration, while another spare remains.

| Build | Seed | A spare was filled while the node was needed | Longest write gap |
| --- | --- | --- | --- |
| Before | 2 | Not traced | 3,112 ms |
| Before, with tracing | 2 | No | 995 ms |
| With the pauses and tracing | 3 | Yes; the journal's longest write meanwhile took 501 ms | 1,304 ms |
| The same | 2 | No | 1,099 ms |

No traced run failed, so the cause is likely, not proved. If a disk stays slow until its last spare is taken, the fill does not pause.

## Left

- Two live processes with one identity and different disks were counted as one: see [queue-disk-registration.md](queue-disk-registration.md).
- The first sync of a disk that has just become slow still blocks the node's I/O thread.
