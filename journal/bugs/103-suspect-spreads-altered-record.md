# 103. A suspect that leads spreads its altered record

State: partly fixed

Found by a model tester (history).

**How it showed.** One bit of a password was flipped at the master's leader, with valid checksums, as bad memory would do it. An update of another field with `sites=2`, or a move, then
replaced the password at all three healthy replicas. `verify --repair` passed.

**Cause.** Those mutations carry the leader's whole record, so that a site can apply them without the earlier ones. A receiver stores it without a comparison. Updates of a record with an expiry time
do the same, and an increment logs a sum of the leader's value.

**First fix: a check.** Before it orders such a write, the leader asks a current standby for the record's hash (`RecordChecker`, C9). If that differs, it asks every replica for the record. The content of a majority of all replicas
([185](185-minority-replaces-healthy-record.md)) wins, and the write then repairs the others. Without a majority in 1 s, the write is refused unless one replica agrees with the leader. An unconditional replacement or delete
needs no decision. Without a standby, an explicit move, a multi-site write and an expiry ask another site, since they need one anyway.

That left two gaps. A write proceeded unchecked while no standby answered, because a refusal would make a standby's failure stop writes, also at a cut-off site (F6). And a standby that had copied from the suspect confirmed its record.

**Second fix: the receivers repeat the write.** Such a mutation now also carries the names of the fields that it writes, or the amount of its increment, and whether it keeps the expiry time (`Derivation`, C10).
A replica that has the previous version applies that to its own copy, and logs an error if the result differs. The altered content so stays at the suspect, as it does after a plain update, until `verify` repairs it.
This needs no answer from anybody, so it also holds at a cut-off site without a standby. Only a write whose record a majority has confirmed is stored as it is. An increment is then logged whole, so it repairs an altered standby too.

No replica can undo a delete. The delete of an expired record that no request needs therefore waits until another replica has confirmed the expiry time. Reads hide the record meanwhile.

**Third fix: a copy is audited.** A replica that takes a copy lacks the previous version, so it needs a witness. Once it is readable, it compares the hashes of the copied records with a replica at another site (`CopyAuditor`, C11).
A record that differs gets the content of a majority of the replicas that did not take the same copy (`RecordVote`). With all replicas as voters, a source and the two replicas of a site that copied from it would tie with three healthy ones.
That majority must span two sites. A first version lacked that rule, and a model tester (review of fixes) emptied both standbys of a cluster of two sites: a suspect and its new copy then outvoted the other site's leader,
the healthy copy was replaced, and `verify --repair` deleted the last right one.

| Rejected | Why |
| --- | --- |
| Checking each page before it is stored | A copy to a standby would take a WAN round trip per page, and could not end at a cut-off site (P14, F6) |
| A checksum in the record | An update of an uncached record could no longer skip its disk read, and every stored and wire format would change |
| Only a hash of the previous record in the mutation | A receiver would notice the difference, but could not tell the written fields from the altered one |
| Always asking another site when no standby is current | An increment or a session's update would cross the WAN, which a cut-off site cannot do |
| A derivation only in unchecked mutations | It saves disk reads, but trusts a standby that has copied from the suspect |

**Fourth fix: rebuilds, feeds and restarts.** These three were limits. I reproduced each in the simulator, and the first also on separate processes: with 40 altered records at one of three sites, 52 of 80 reads after a rebuild were wrong before the fix, and none after it.

- A rebuild reissued a record that it had taken from a suspect, which replaced the content at all six replicas. It now audits every record with two other sites first (`ReissueAuditor`), eight slot ranges at a time.
  A range that gets no page for 20 s is skipped, because a salvage has no readable witness, and would wait for ever. Having the receivers keep their own content was rejected: a reissue does not name its previous version, and a wrong guess would drop a write.
- The feed event of an unchecked write had the suspect's whole record, at every site. A replica whose own result differs now delivers only the written fields, as an update (`DisputedMutations`).
  Delivering its own result was rejected: it cannot tell which of the two is the suspect, so that would only move the wrong event to another feed.
- A restart forgot an unfinished audit. The checkpoint now records it.

**Fifth fix: takeovers.** In the simulator, a finalizer with an altered record raised it above imports that were lost by reference, and every survivor then copied it. The finalizer now runs the same audit first, over just the records that it will reissue.
Its stall timeout is 8 s instead of 20 s. That fits into the 11 s that a takeover waits anyway, so silent witnesses cannot break P26. The price is that a takeover which raises all records also scans them at two witnesses first; I did not measure that.
The gain is narrow. With three sites only one witness survives, and without imports by reference the reissue covers only records of unfinished copies, which a majority seldom has. Both still need a checksum in each record.

A majority at one site decided a dispute, which is [bug 310](310-one-site-decides-a-dispute.md).

**Limits.** Each needs bad memory and a further condition. `verify` finds the first three. The named tests of `AlteredRecordScenarioTest` are expected to fail.

| Limit | Why it stays | Test |
| --- | --- | --- |
| A replica serves a copied record until its audit reaches it | It could otherwise not become readable at a cut-off site (P14, F6) | `standbyIsNotReadableWithAnUnauditedCopy` |
| With one or two sites, an audit only logs an error | The replicas of one site may share a copy; the version without that rule is described above | `standbyOfOneOfTwoSitesKeepsNoAlteredCopy` |
| An audit skips a record that is written just then, and does not cover one that is attached to a forwarded reply (S6) | Not attempted | None |
| A rebuild or a takeover spreads the record if no majority at two other sites decides: with one other site, with two of one replica, or without witnesses | Nothing tells the right content, and the master must have one | `rebuildOfOneOfTwoSitesReissuesNoRecordOfASuspect` |
| The feed has the suspect's whole record if the write changes the expiry time or moves an expiring record, if the feed's leader is the suspect, or if that leader has not applied the write itself among its last 4,096 disputed ones, as after a restart | An update event never changes the expiry time, and consumers rely on that. A feed reads the master's log | `feedEventOfANewExpiryTimeHasNoAlteredField`, for the first case |
| A `LATEST` read or a write of a record whose altered expiry time has passed deletes it, if no other replica answers within 400 ms | F6 needs that write to succeed | `writeKeepsARecordWithAnAlteredExpiryTimeWhileNoReplicaCanBeAsked` |

By a model tester's reading, votes count towards a rebuild's 20 s without progress, so four undecided keys in one page end the audit of their range. That has no test, and no fix was attempted.

**Cost.** One round trip within the site for those writes, shared by the writes of a key that overlap. In one run on a loaded machine, a sequential `HINCRBY` took 0.9 ms more than an `HSET`, and 0.1 ms more before.
Every replica now reads the record from its disk for such a write, if it is not cached; that includes the moves of a drain, and I did not measure it. Plain updates, replacements and deletes pay nothing.
A model tester measured increments of a 1 MB record when every replica rebuilt the record for each: the master's rate fell from 850 to 350 a second, and a catch-up took 9.0 s for 8,675 of them, against 0.8 s for 21,271.
A replica that computes the same sum now patches the record in place again, after one copy of it; I did not measure that.
A write no longer heals an altered replica at another site. Without a standby, explicit moves, multi-site updates and expiries take one more round trip between sites, and a master that reaches no replica keeps expired records on its disk.
An audit reads the copied records again at the receiver and at one or two witnesses, at most 256 KiB per round trip and partition. A rebuild scans all records twice more, and once at each of two other sites, with 2 MiB in flight to each; I did not measure that. There are four new peer messages, and a new optional part of a mutation.

**Tests.** `AlteredRecordScenarioTest`: updates, moves and increments with the standby down, at a cut-off site, with a standby that shares the damage, with an altered standby, and a dispute that no third replica decides; copies to a standby and to a rebuilt site. `DerivationTest`.
`rebuildReissuesNoRecordOfASuspect`, the two tests of feed events and `standbyAuditsItsCopyAfterARestart` failed before the fourth fix; `rebuildEndsIfNoWitnessAnswers` guards its wait. `TakeoverScenarioTest.takeoverReissuesNoRecordOfASuspect` failed before the fifth.
`ExpiryScenarioTest` expected a lone master to delete without a request. It now expects that of a cut-off site with a standby, and of a lone master at a `LATEST` read.
