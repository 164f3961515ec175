# Taking over a lost site

## Problem

With one of five sites dead, its users could not change or check a password, and 46 to 60% of sign-ups failed at the
healthy sites. The only remedy was a rebuild, which needs new machines, and copies every record before it serves one.

## Options

These were weighed on paper; only the last of each group was built.

| Question | Option | Why not |
| --- | --- | --- |
| New masters | A survivor runs the rebuild's merge and reissue | Rewrites a fifth of all records at every site before the first write |
| | Spread the records over the survivors by slot | Every survivor must then have the whole stream first, and a second loss needs a table per slot. Partitions already spread them |
| | **One successor per partition, resolved when a header is read** | Built |
| The end of the stream | The highest cursor | Record copies (S6) are ahead of it, and a survivor may have written on top of one |
| | Always search every survivor's index for those | Depends on the number of records |
| | **Keep the highest copied sequence per origin, and search only if it exceeds the cursor** | Built. A checkpoint of 0.1.0 lacks it, so it counts as unknown until the origin's first status |
| Agreement | Fence at once, and let the fence spread | A fence can be committed and then cut off. The other side can fence too, and four healthy sites end with no majority |
| | Each survivor logs a vote, which locks it | The lock must outlive a withdrawn proposal, and then it is only a copy of the proposals |
| | **Log a revocable proposal everywhere first** | Built. Two majorities share a site, whose answer shows the second proposer the first proposal |
| The version step | The lost site's incarnation times 10^9, as in a rebuild | A lost successor has used exactly those versions (planted below) |
| | **The rise of the first version since the fence** | Built. Every later loss adds to it |
| Rejoining | A procedure of its own | A fence is an incarnation without a log, so the rebuild already does it |

## What needed care

- **Imports by reference.** A standby can hold a write that every leader has forgotten. Its key is unknown, and hiding
  it would make an existing record absent. If any log refers to such an import, all of the lost site's records are
  therefore raised before the end, as in a rebuild. Half a step keeps them apart from a successor's first writes.
- **A lost finalizer.** Its decision may be known to nobody, or known while nobody has its records. The first case is
  decided again with a higher revision, and the second needs another fence.
- **The returning site** sees cursors beyond all its sequences, and would count them as confirmations of a `SITES 2` write.
  It now ignores any status that retires it.
- **The 11 s** are the lifetime of the lost write IDs, and nearly all of the time.

## Wrong guesses

| I assumed | Found by | Change |
| --- | --- | --- |
| A first write can be logged in full like a move | 2 of the first 1,000 five-site seeds. An uncached record is only an outline, so the image had empty values | An inherited record is loaded |
| A master's replicas have the base of its mutations | A seed, which ten unrelated planted bugs all "failed". An incomplete replica stopped at the version gap | The gap is allowed for an image whose predecessor is missing |
| A feed learns the lost range before the successor's writes | Seed 13106 of 6,000: the stream overtook the status | A feed that is ahead in a fenced stream waits |
| The end of a feed may be the base sequence | Seed 21839 of 25,000: raised records have the next one | Every lost stream ends at base + 1 |
| A `LATEST` read may return a write that is then lost | The reader who wrote the check | R6 |
| Each new leader can restart the 11 s | `interrupted-takeover`: 27.7 s. With standbys timing it too, another seed took 31.2 s | Heartbeats carry the remaining time, and the command does not wait for dead nodes |
| Old nodes are harmless once retired | `lineal check`, and seed 208633: replicas that did not ping them counted as impaired | Former sites are not pinged |

Some failures were the simulator's own. It took for errors a mutation in the entry that retires its site, a new log that discards
a lost site's insert table, and the loss of a lost finalizer's reissues, which are no writes. Its last feed check used the clock of site 0 after that was gone.

## Later failures

Four seeds failed at `0a4b0782` with `-Dsimulator.prefixProbability=1 -Dsimulator.takeoverProbability=0.5 -Dsimulator.siteChangeProbability=0.5`.
They pass later, but so would any seed whose draws have changed. Each was therefore replayed at that commit, and its final state compared with the fixes.

| Seeds | State | Fix |
| --- | --- | --- |
| 9094, 12252 | A feed's end was the base sequence, and a raised record had the next one | `18d99d92` |
| 10927 | After a takeover, a standby counted as impaired for not reaching a site that its leader reached | `86e44e7a` |
| 29546 | The finalizer's log was nearly full, so it paused its merge until another site had checkpointed its mutations. Those followed a lost import, so no site could before the end | `f9ac18c9`. `FullLogTakeoverScenarioTest` fails without it |

**A rejoin made every survivor take a site copy.** The new incarnation's base sealed them, and only a copy passed a seal. The copy brought nothing, but paused
their streams: with `interrupted-takeover`, seed 151, six `SITES 2` writes ended as `UNKNOWN`.

| Option | Verdict |
| --- | --- |
| Pass the base whenever a serving incarnation has no lost range | A new log replaces its ranges apart from its members (A1), so a missing range proves nothing |
| **The rejoin logs a range of the kind `EMPTY_REJOIN`** | Built. Sites and feeds pass it like an empty takeover, and the status omits it |

The rejoin logs an ordinary range if it has reissued any record. K8 should leave none, and a temporary assertion found none in 7,000 seeds.
Seed 151 then passed with 40 copies, five per partition, which is what the rejoining site alone takes.

## A failover after the raise

Seed 502560, with imports by reference, lost two writes outside the reported range. The finalizer's leader lacked imports and raised the lost site's records (K4).
That overwrote those imports at a standby, which then became the leader, and started the range at its own cursor.

| Option | Result |
| --- | --- |
| Start the range at 0 if the log has a raised record | No new state, but it reports every write of the site as possibly lost. Not built |
| Log the lost range itself before the raise | Replicas act on a lost range as soon as they see it. Not built |
| Keep the ranges in the finalizer's own member entry until the end | **Chosen.** A later attempt extends its ranges over them, as over those of an unreached takeover |

## Planted bugs

Each ran alone against `TakeoverScenarioTest`, and against seeds with `-Dsimulator.takeoverProbability=1 -Dsimulator.siteCount=5`
until the first failure: at most 1,000 or 1,500, or 250 if a script had failed. Three scripts were added, and one repaired, because of what this missed.

| Rule | Planted bug | First failing seed | Script fails |
| --- | --- | --- | --- |
| K1 | No majority is needed; the fence does not wait for the proposal; other proposals are ignored | 0; 0; 220 | yes; no; no |
| K1 | What other survivors hear is ignored | none | yes |
| K2 | Copies ignore the fence | 1 | yes |
| K2 | The lost site accepts the survivors' statuses; a replaced leader forwards | none; none | yes; yes |
| K3 | No wait for the seal; copied sequences are ignored; required ones are; no wait for retries | 696; 3; 32; 73 | no; no; yes; yes |
| K4 | No merge; no reissue; no raise above forgotten imports | 3; 3; 49 | no; no; yes |
| K4 | No checkpoint before the end; no second fence | none; none | yes; yes |
| K5 | Insert records stay; a drained site succeeds | 3; 172 | yes; no |
| K5 | A range with reissues is skipped; a site that is behind skips | 3; 0 | yes; yes |
| K6 | The successor starts before it has passed the range | 275 | no |
| K6 | The successor's rebuild, or its drain, omits inherited records | none; none | yes; yes |
| K7 | No raise; the rebuild's fixed step; a delta; no write for a session | 3; 153; 3; 25 | yes; no; yes; no |
| K8, K9 | The site rejoins before the scan has ended | none | yes |
| R6, W4, W6 | Reads do not wait; the watermark, or the end, ignores a fenced site | 10; 103; 3 | no |
| K9 | **The successor still orders a write while it logs the rejoin** | **none** | **no** |
| K4 | **A site masters a record by a lost move during a second fence** | **none** | **no** |

That is 31 of 33. The last two guards rested on reasoning alone, until they got [scripts](bugs/100-gaps-in-test-coverage.md#the-13-planted-bugs). The first is behind K8's scan, which leaves no such record. The second needs
imports by reference, two lost sites and a forgotten move to the finalizer that reappears.

## Cost

`bench --records 200000 --rate 30000 --warmup 30 --duration 30`, alternately before and after, on a shared machine with 8 cores.
Stolen CPU time explains the differences; this cannot resolve less than about 5%, and says nothing of the peak rate.

| | Before | After |
| --- | --- | --- |
| CPU time stolen, % | 1.8, 6.0, 13.5 | 1.0, 1.1, 5.8 |
| Storage cores | 2.10, 2.25, 2.72 | 2.21, 2.08, 2.76 |
| Remote read p99 beyond the round trip (R6), ms | 16.6, 26.4, 203 | 15.3, 14.7, 25.5 |

On real processes, `site-takeover` took 12.3 s at 200,000 records and 12.5 s at 2 million. `fault-check.md` has the other runs.
