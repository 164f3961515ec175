# A fourth independent check of 0.3.0

A model tester who wrote none of the code recorded what clients sent and got under faults, and checked those histories against the promises. The scripts are not in the repository.
The load average was 100 to 300 on 32 cores, and up to 900 in the last check, so no run judges a latency or a write gap.

## Promises

The labels are those of [the guarantees](../docs/guarantees.md).

| Promise | Check |
| --- | --- |
| P1, P2, P4, P7 to P11, P13, P25, T2, T3 | Each key's timeline follows from its writes by a sequential model. Versions match writes one to one. All replicas end equal |
| P3, P5, P6, P12, P23, P24, R2, T5 | Real-time order by replica, site and cluster; tokens that change sites and interfaces; pipelines; reads at all sites after a `SITES n` write |
| P17, and the HTTP feed | Three Java consumers and one in each SDK, of which four change sites. Each gets every version, or announces a skip, and ends with the final records |
| P26 | No version that a survivor had, and no `SITES 2` write, is lost. None is reused |
| P29, P30 | Expiry times to 30 ms, and purges with a retention of 15 s |
| The SDKs | Their writes, reads and sessions are part of the same history. A `RefusedError` is never applied. An unknown outcome is repeated with its key, also at other sites |
| P33 | A keyed write is sent through Java, HTTP and Redis at random sites: twice at once, until it has a result, and later. All results agree, and another request with the key gets none |
| P32 | New records claim and release 12 aliases. No two certainly have one at once, "taken" needs a possible holder, and `LATEST` lookups agree with both |
| P21, allowed fields | An identity that is allowed three fields uses all five clients and a feed. Its reads equal the model's projection, and no write to another field succeeds |
| Encryption | No data or backup file has a value in plaintext. The same search must find values in every unencrypted cluster's stores and queue |
| P18, encrypted | Increments from the faults are restored into a new cluster with other keys, two sites and six partitions. Both sites' exports equal the source's, which equals the history's audit. Without the old keys the restore fails |
| Bulk load | The loader and a storage node are killed, and the command is repeated. The rows are version 1 of the history, and of duplicates the first wins |
| Queue groups | The same history, with two groups |

## Runs

Each history has Java, HTTP, Redis and both SDKs, moves, and a cache of 8 MiB, which the records exceed in all but `full-logs`. Two faults overlap. A seed fixes the order of faults, but not the requests.

| Run | Sites | Faults besides kills, pauses and cuts |
| --- | --- | --- |
| `secure` | 5 | TLS and encryption. A power loss, empty disks, backups, a kill of all nodes, and the restore |
| `bulk-load` | 5 | 54 MB of records, with bursts of writes to uncached ones. Empty and old disks, and power losses of a site and of all sites |
| `slow-network` | 5 | Queue nodes sleep 1 to 6 ms before each send, and 10,000 reads a second at each site make the shards work in cycles |
| `takeover` | 5 | A site is cut off link by link, killed and taken over, while the survivors have further faults |
| `queue-groups` | 3 | Empty and old queue disks, a power loss, and purges |
| `full-logs` | 3 | Three cuts of 25 to 35 s with small logs. In the last check also power losses |

A power loss shuts the site's ext4 down without flushing its journal. A preloaded library also logs the queue's direct writes until their sync, and all or a random half of those blocks are then undone. The stores' unsynced direct writes survive.
In `bulk-load` and `slow-network`, a Java agent counts the paths that the run is for, and too few fail it.

| Commit | Run | Faults | Calls | Also |
| --- | --- | --- | --- | --- |
| 764f0600 | `slow-network` | 19 | 527,187 | 316,877 lengthened cycles, and 122,767 overlapping rounds of fence checks |
| 764f0600 | `secure` | 11 | 287,709 | 9,373 records restored from four increments |
| 764f0600 | `takeover` | 11 | 230,904 | |
| 448bc178 | `bulk-load` | 15 | 320,757 | 139,603 prefetched groups of uncached applies; 9 unsynced queue blocks lost |
| 448bc178 | `queue-groups` | 15 | 119,067 | |
| b54e680c | `slow-network` | 18 | 384,305 | The first with `pause-unaware` |
| b54e680c | `full-logs`, 24 MiB | 9 | 381,190 | No log became full |
| b54e680c | `full-logs`, 6 MiB | 11 | 185,034 | 29 refusals with `QUEUE_FULL` |

None had a violation. Up to 251 SDK calls of a run ended over 1 s after their timeout. The Python SDK's handshakes (below) can cause that; I attribute the others to the overloaded machine, without proof.

`lineal check` passed at five sites with new seeds: `aliases`, `alias-takeover` and `idempotency` at 764f0600, `idempotency-takeover` at a464eded, `feed-takeover` and `interrupted-takeover` at b54e680c, and `key-rotation` at 1a642713.

| Commit | Simulator seeds | Failed |
| --- | --- | --- |
| 764f0600 | 3,000, and 600 with keys and takeovers at five sites | One, bug 940 |
| a464eded | 3,000 | None |
| b54e680c | 5,000, and 2,000 with expiry, keys and purges. A first attempt at the 5,000 ended at my own timeout, without a result | One, bug 940 |

## The last check

All ten runs at 50a2ab73, with new seeds, four at a time, took 867 s. Together with other work they exhausted the machine's memory for about three minutes. **Seven passed, and no history had a lost write or a wrong answer.**

| Run | Faults | Calls | Result |
| --- | --- | --- | --- |
| `slow-network` | 17 | 439,665 | Passed |
| `takeover` | 11 | 263,900 | Passed |
| `full-logs` | 11 | 152,963 | Passed, with 243 cleaned segments, 51 paused turns of a catch-up and 5 refusals with `QUEUE_FULL` |
| `queue-groups` | 13 | 101,202 | Passed |
| `bulk-load` | 15 | 272,836 | **Missed a time limit.** No violation, with 111 cleaned segments and 18 unsynced queue blocks lost |
| `secure` | 11 | 213,561 | **Missed a time limit.** No violation; 9,192 records were restored |
| `aliases`, `alias-takeover`, `idempotency` | | 615,058 | Passed |
| Simulator, 2,000 seeds | | | **Seed 141301325 failed**, by bug 940 |

In both late runs, feeds threw their documented error after two minutes without an answer: during the memory shortage, and after the restart of all nodes, when a site needed up to two minutes to serve again.
The feeds then resumed from their positions, and were complete. Up to 882 SDK calls of a run were late. Neither run was repeated.

## Finds

| Find | State |
| --- | --- |
| A node that starts on an empty disk serves at the previous format level. SDK writes fail with `upgrade_not_finalized`, and `HSET` changes a string | [Bug 941](bugs/941-empty-node-serves-at-previous-level.md), fixed in 47531ff4. Its reproduction then passed, and the last check had no such refusal |
| With imports by reference, a site that restarts during a cut times out requests for its own expiring records. Three of 15,600 simulator seeds, each traced to the same wait | [Bug 940](bugs/940-incomplete-leader-awaits-clocks.md), open |
| The Python SDK gives the connect, the TLS handshake and the response an attempt's whole time each. Against a mock with a slow handshake, a timeout of 2 s took 4.8 s | Documented |

No history showed bug 941 as a violation: refusals are always allowed, and no key gets both string and hash commands. It was found in the counts of refusals by cause, and such a refusal now fails a run.

## On the release

After the last change of code, the whole check ran once on `4c4b4b45` with the new seed 7719, at a load average of 45 to 250. **All ten runs passed.**

| Runs | Size |
| --- | --- |
| Six histories through every interface: `secure`, `bulk-load`, `slow-network`, `takeover`, `full-logs` and `queue-groups` | 1,562,675 calls under 73 faults |
| `lineal check` with `aliases`, `alias-takeover` and `idempotency` | 587,358 operations |
| The simulator | 2,000 seeds. None met the open bug 940, which fails about one in 5,000 |

## Can the checks fail?

The checker reported each of 35 alterations of a recorded history. These faults were planted in copies of the product:

| Planted fault | Report |
| --- | --- |
| The Python SDK takes a new idempotency key for each attempt | 10 versions that no write explains |
| The restricted identity has every field | Hidden fields in reads, writes and the feed |
| The restore takes an old increment | 2,148 records differ |
| One in 97 deltas of an uncached record replaces the earlier delta | 56 versions with two contents, and replicas that differ |
| The queue does not sync | After 7,677 lost blocks, two sites never served again |
| The front ends ignore idempotency keys | `lineal check --scenario idempotency`: 480 violations |
| The core skips its fence checks | The simulator: stale reads in 7 of 100 seeds |
| A fence check succeeds without asking the queue | 26 `MONOTONIC` and 6 `LATEST` reads were stale, **but only in the seventh design of the run** |

**Pausing a leader does not test the fence check.** Busy clients all block when it freezes, so no read starts after its successor's writes. Idle connections fixed that, but the resumed leader still heard from its successor before it answered them.
The fault `pause-unaware` therefore also drops the packets between the site's storage nodes, and the reads use the Redis cluster port, which the leader's own thread serves. `slow-network` has four such faults.

My wrong guess was a violation in the first history, whose scans of single replicas returned the hidden entries of aliases. Those scans are meant to, so the model now omits the entries, and the audit still compares them.

## Not covered

- Time limits and availability: P14, P16, P20, P22, P27 and F6. SDK calls at a cut-off site were checked for their answers, and only counted by outcome.
- Wrong clocks, full and slow disks, node changes, drains, rebuilds and upgrades on processes. The simulator has most of them.
- The deletion of a journal's surplus spares, which no counter showed.
- Restores to a time, key prefixes, quotas and the audit log.
- A feed in parts, the SDKs' `modify` and `scan`, and a record with several aliases.
- No fault was planted in the alias protocol or the encryption. Their checks saw only altered histories and unencrypted clusters.
