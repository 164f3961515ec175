# Idempotency keys

## The problem

A model tester who wrote a login service over HTTP stored write IDs in each record, because a resend was a second write. With ioredis, a kill doubled 25 of 2,575 increments.
`Lineal-Write-Id` reused the 11 s memory of T1. It needed a deadline of at most 5 s and clocks within 5 s, and refused every write that might change nothing ([bug 431](bugs/431-resend-of-write-without-effect.md)).
It is deleted. The rules that replace it are T7 to T9 of [the protocol](../docs/protocol.md#retries).

## Decisions

All options that were not built were rejected on paper.

**A floor, and no clock, keeps a forgotten key from being applied.** A replica that forgets a result raises a floor to that key's creation time, and a master refuses unknown keys at or below it.
The clock only decides when to forget. So wherever results are lost, a higher floor is all that safety needs.

- A longer T1, with the key's time as a deadline, would apply a key again after a backward step.
- A floor from the logged time would let one wrong clock refuse every key.
- Results inside the record would follow every copy for free. But a failed condition would take a version, which fails every competing condition, and a hot record would grow.

**Results expire by their creation time.** The first design used the monotonic clock, as T1 does. It needed the remaining time in each move and checkpoint, and a replay would have filled the memory for 65 s.

**A rejection is logged.** Otherwise a caller gets 412, the record changes, and a delayed attempt is applied. The change `OUTCOME` is only in the master's own log: in its stream it would need a sequence, which feeds and cursors take for a version.
The price is T9. A copy to a standby, the move of an insert record and a purge do not carry rejections, so they raise the floor to the newest one. In a busy partition that is about the present, and a write in flight can then get `KEY_EXPIRED`.

**Only the master's site remembers a mutation.** If every site did, a successor could answer repeats after a takeover, for five times the memory with five sites. A takeover needs an operator and at least 14 s, so most keys have expired by then.

**A checkpoint stores the results before its position.** Waiting 65 s, as it waits 11 s for T1, would make a busy log six times as long. It keeps the hash seed, so a restart loads results straight into the table.
A checkpoint that takes over 65 s, as at a low write rate, has none to store.

**A refusal is an unknown outcome.** A node cannot tell a first attempt from a repeat, and an earlier attempt may still be on its way. Only the caller knows all attempts, so the response says that this one was refused, and why.

**A key belongs to one record.** Finding its reuse on another record would need an index across partitions and sites, and so a second commit.

## What the tests found

- The simulator found no second result. 22 of the first 1,000 keyed seeds failed the check that a replica has the version which it reports: a repeat had outlived its record's purge. The check now exempts that case, for keyed writes only.
- A model tester read the first version, and saw that one rejection from a time when all clocks were a day ahead would become the floor at the next drain, and refuse all keys for a day. Rejections over 10 minutes ahead no longer count.
- I had guessed that the deletion limit (E6) never falls, and could bound a lost site's keys after a backward step. It follows a confirmed clock down. Survivors now report the newest key that they have seen of that site.

Bugs that were planted in the core, each run with 120 seeds that all have keys. Without one, no seed failed.

| Planted bug | Seeds with a second result |
| --- | --- |
| A checkpoint stores no results | 15 |
| A move omits the rejections that are ordered and not committed | 23 |
| A copy to a standby has no floor for rejections | 2 |
| The move of an insert record, and a release, have none | 8 |

`idempotency` and `idempotency-takeover` each passed once, with three sites, 2,423 and 3,854 keyed writes, and 5,076 and 8,321 repeats that got a result, `KEY_REUSED` or `KEY_EXPIRED`.

## What remains

- If clocks are ahead for so long that keys from then are forgotten, the floor stays ahead after the correction, and no command lowers it. A floor with a gap would avoid that, and would have to merge in moves and memberships.
- A standby's copy could carry rejections if the table had the keys, and not only their hashes.

## Cost

A keyed mutation logs 16 more bytes, and a rejection 57 and its key. Once a cluster has a floor, each move and each copied record has 12 more bytes, and 40 for each result.

One site with two storage nodes and one queue node, and the client, shared four cores of a machine with a load average of 60 to 100. So the ranges are wide, and a key's own cost is below the noise.
Each cell is the range of three alternating runs: the median latency in ms, and both storage nodes' CPU time per write in µs. 32 connections wrote values of 100 bytes, or two wrote 200 KB.

| | Without a key | With a key | A repeat | A failed condition without a key | With a key |
| --- | --- | --- | --- | --- | --- |
| Java, 100 B | 1.7-4.9; 101-298 | 1.8-4.0; 78-306 | 0.5-0.7; 14-39 | 0.9-1.1; 33-63 | 2.7-5.6; 89-189 |
| HTTP, 100 B | 3.8-7.1; 156-204 | 2.8-4.2; 154-201 | 0.7-1.1; 70-85 | 1.9-2.3; 133-161 | 7.0-8.5; 195-280 |
| Redis, 100 B | 4.2-7.6; 150-178 | 3.9-6.4; 154-155 | 0.9-1.3; 59-105 | 1.2-2.0; 75-99 | 4.4-8.7; 185-225 |
| Java, 200 KB | 3.6-4.9; 2,800-3,050 | 3.0-4.5; 2,400-2,650 | 0.4-1.1; 250-700 | | |
| HTTP, 200 KB | 7.0-7.8; 5,500-6,000 | 6.5-8.5; 4,900-7,950 | 3.4-3.8; 3,650-5,300 | | |
| Redis, 200 KB | 6.0-7.2; 2,900-3,200 | 6.5-7.3; 2,850-3,700 | 0.7-1.3; 600-800 | | |

The largest gap is a failed condition, which with a key takes a commit in place of a fence check. That is the price of recording it.

With heaps of 384 MiB and 30,000 keyed increments a second, the site took 745,837 keys, as its limit predicts, and then refused new ones with `KEY_LIMIT` until the first had expired.
A node that was killed with full tables was ready again after 13 s, and none ran out of memory. 150,000 keyed writes a second were not run.
