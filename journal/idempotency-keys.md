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

## What remains

- If clocks are ahead for so long that keys from then are forgotten, the floor stays ahead after the correction, and no command lowers it. A floor with a gap would avoid that, and would have to merge in moves and memberships.
- A standby's copy could carry rejections if the table had the keys, and not only their hashes.

## Cost
