# Aliases: unique second keys

## The problem

A model tester's login service kept e-mail addresses unique with 34 lines of its own. They depended on clocks, a crash left an address blocked,
and with two names reserved at once, 15 of 40 three-way races had no winner. The goals: one holder across sites, a winner in every race, no clock in safety,
erasure with the record, at most 2.2 reads for a lookup, and no cost for other records. The rules are [I1 to I8](../docs/protocol.md#aliases).

## The design

An entry is an ordinary record, and a record's list an ordinary field. So the log, replication, copies, takeovers, backups, encryption and the comparison of replicas needed no change, and no stored format has a new version.
The replica has one new condition (the list's revision). The protocol is a client of the store, in `lineal-alias`, and the node that receives the write runs it for every interface.
The change travels as a reserved field of the write, so the fingerprint of an idempotency key covers it. A lookup is two reads of the client library, with no new request.

## Rejected designs

None of these was built. The reasons are arguments, not measurements.

| Design | Why not |
| --- | --- |
| Two-phase commit between partitions, in the sequencer | Locks and prepared states must survive failovers, moves, copies and takeovers. Every write would test for a lock |
| A claim that is a lease | A paused writer commits after its lease. Only a fence at the record excludes that without a clock |
| Confirming each entry after the record's write | A third round of writes. The lookup must verify the record anyway, because a delete or expiry does not touch the entry |
| Claiming in order, one alias at a time | n round trips between sites instead of 1. All at once, with a withdrawal of the later ones on a conflict, has the same order of waits |
| Wound-wait by age | A wound is a fence, which takes a version and fails the user's `If-Match` on a healthy cluster |
| A field for each alias | A store's manifest keeps its first 62 field names for ever, and a name has only 256 bytes |
| A replacement that keeps the aliases | Every replacement would have to load the previous record, with or without aliases. It now treats them as it does the expiry time |
| Deleting entries from the master, as it orders a delete | Not durable across a crash, so erasure needs the sweep anyway |
| Entries that expire, and are renewed | An expiry would free an alias by the clock, and each alias would cost a write a day |
| A hash of the alias as the entry's key | A node could not test an identity's prefixes on the first read. A hash of an address hides little |
| A new operation for the fence | A replacement that has already expired raises an absent key's version with what exists. Its price is an odd event in feeds, after a crash only |
| Aliases in a bulk load | It sees duplicates only by key, so it would store two records that list one alias |

## What was wrong at first

- **The record's write was conditional on its version.** I guessed that only a record with hundreds of writes a second would starve, and wrote that into the manual.
  A model tester measured it from a site 60 ms away: 1 of 5 changes failed at 10 increments a second, 3 of 5 at 20, and 5 of 5 at 50.
  The condition is now the list's revision, which other writes leave alone. `AliasScenarioTest` changes aliases at 100 writes a second. A record that others keep *replacing* still starves.
- **An entry had one deadline for all its claims.** A write that shared a crashed one's entry and then withdrew left its own deadline, and blocked others for its whole timeout.
  3 of 500 simulated seeds showed it, as a race without a winner or a wrong sweep. Each claim now has its own.
- **A keyed write recorded a failed condition with a probe that could never hold.** The record could change in between, so a model tester got 13 replies of 412 with a version that met the condition.
  The master now tests the caller's own condition, with an empty update. That also saves a `LATEST` read.
- The protocol began in `lineal-core`, whose architecture test forbids futures. It belongs outside the replica.
- Redis's tests for a string counted the list as a field. `?alias=ada+tag@x` stored a space, while the same text in a path kept the plus sign; it is now refused.
- An `ETag` cannot validate a read by alias: the alias may have passed to another record with the same version.

## Checks

| Check | Result |
| --- | --- |
| `AliasSimulationTest`, 2,000 seeds: crashes after any request, clocks wrong by 3 s or an hour, the simulator's faults, purges, takeovers, rebuilds, idempotency keys | No violation. 43,013 acknowledgements, 23,205 taken aliases, 5,507 fences; 84 seeds lost writes, and from then on check only that the aliases recover |
| Three planted bugs, 60 seeds each | Found in 39 (no condition on the record's write), 44 (none on the entry's) and 43 (local reads) |
| `lineal check --scenario aliases --sites 3`, once | No violation: 796 writes, 1,367 taken aliases, 1,785 lookups, 96 races won and 8 ended by a fault |
| `alias-takeover`, once | No violation, but **no alias was lost**, so only `AliasClusterTest` tests the repair, on entries that it deletes itself. A loss needs an entry that is unshipped although a later write of its site has arrived |
| Erasure on two sites with a retention of 15 s: a delete, an expiry and a replacement | The sweep deleted the 4 entries within 10 s. After 1 minute 10 files had an alias, and after 4 minutes 40 s none; a kept alias was in 16 |

Both runs of `lineal check` preceded the second and third fix above.

## Times

One run on three local sites with one queue node each, on a machine with a load of 150 to 200 on 32 cores, so **only the orders of magnitude mean anything**. Medians of sequential calls, in ms:
25 writes, 2,000 `ANY` reads and 300 `LATEST` reads of records that the site masters. Small is 200 bytes and one alias; large is 100 kB and 16 aliases of 500 bytes.

| | Insert | With aliases | `ANY` by key | By alias | `LATEST` by key | By alias |
| --- | --- | --- | --- | --- | --- | --- |
| Small, Java | 12 | 27 | 0.17 | 0.32 | 0.37 | 0.68 |
| Small, HTTP | 71 | 81 | 0.11 | 0.16 | 0.84 | 1.00 |
| Small, Redis | 15 | 85 | 0.04 | 0.08 | 0.25 | 0.67 |
| Large, Java | 71 | 124 | 0.28 | 0.81 | 0.97 | 1.02 |
| Large, HTTP | 17 | 132 | 1.06 | 0.70 | 1.21 | 2.38 |
| Large, Redis | 71 | 176 | 0.34 | 0.54 | 0.78 | 1.17 |

An insert's median depends on how many of the 25 keys have another insert site, at least 60 ms away. The limit for a sign-up is two such round trips, one for all claims and one for the record.
Importing 50,000 rows took 6.3 s, and 9.9 s with `--alias-column`. `get` took 1.7 s by key and 1.5 s by alias, mostly the JVM's start.

A lookup sends exactly two reads. With 512 in flight from one Java client, though, four pairs of runs gave 113, 294, 302 and 258 thousand reads a second by key, and 47, 103, 83 and 122 by alias: **2.1 to 3.6 times fewer**, against a goal of 2.2.
After a lookup had stopped decoding the entry's claims, a second run, on 3 cores of the busy machine, gave 2.3, 2.6, 2.6 and 3.0 times fewer. On an idle machine, one import of 100,000 rows took 3.6 s, and one with `--alias-column` 6.0 s.

## The cost of a lookup in the client

The limit is the client's I/O thread. By key, the caller's thread prepares a read, and the I/O thread sends and completes it. By alias, the I/O thread also prepares the second read,
and ran five dependent futures that the caller's thread had created, so each compare-and-set missed the CPU's cache. It also decoded the record's list into strings.

`AliasLookup` is now one future that is the callback of two borrowed reads, and `Aliases.listsAlias` compares bytes. The two were not timed apart.
The loop above, with 25 records of 200 bytes; two starts of each client, alternately, and the last three rounds of 1.5 s of each. The machine's load average was 180.

| | Before | After |
| --- | --- | --- |
| CPU of the I/O thread by key, us | 0.8 to 1.3 | 0.8 to 1.6 |
| The same by alias | 2.9 to 3.6 | 1.9 to 2.5 |
| CPU of the caller by alias | 1.1 to 1.6 | 0.7 to 1.2 |
| Reads by key for each read by alias, in equal times | 2.2, 2.5, 2.8, 3.1, 2.6, 2.7 | 1.8, 2.1, 2.2, 2.1, 2.3, 2.2 |

On an idle machine, with 1.4% stolen, three rounds of the new client gave 432, 839 and 802 thousand reads a second by key, and 346, 365 and 517 by alias: 1.2, 2.3 and 1.6 times fewer.
So the goal of 2.2 holds at the median, and not in every round.

The simulator had shared the chain of futures. It now composes the two functions that decide the result, and `AliasClusterTest` covers the callback.
