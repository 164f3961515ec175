# A rebuild with no complete source

## Problem

With [imports by reference](imports-by-reference.md), a site that returns to an old or empty disk must fetch its imports again. If the only site that had them is
then destroyed, its rebuild waited for ever. Seed 1114282 and five forced seeds showed it. Two rules kept the first copy from starting:

| Rule | Why it exists | Seeds |
| --- | --- | --- |
| A5: the source has all mutations of removed sites | It might lack a move to the rebuilt site, and nobody would master that record | 1114282, 121660 |
| G6: the source covers the end of the last purge | It might have a purged record, and its sweep might drop a live one | 23464, 124264 |
| Both | | 611981, 620779 |

In 23464 a standby had more than its leader. It was never promoted, because a restarted replica is promotable only once it is complete.
In 1114282 no replica had the data, so no amount of waiting helps: the rebuild has to give writes up, and say so.

## Options

| Option | Result |
| --- | --- |
| Trim the log past the references before a removal or a purge ends | Feeds keep the log, and an incomplete replica can checkpoint beyond it. It only makes the state rarer. Not built |
| Sweep from an incomplete source, with a horizon cut to its cursor | A marker has the round's floor as its version, so it would hide a key that was inserted again and that only a later source has. Not built |
| Merge all sites, then sweep in a second pass | It still brings back a record whose delete every survivor had only by reference. Not built |
| Log imported tombstones in full (B10), and merge without sweeps (B11) | **Chosen.** A tombstone has no fields, so that costs its key and header. No leader then has a purged record, whatever its checkpoint |
| Let the removed site's lost range start at 0 | Simpler, but it hides the base of a later delta that a replica has only by reference. The range starts at the merged cursor |

A record that still names a removed site has lost its last move. Any surviving site would have a move to itself in full, so it went to the rebuilt site, which takes it and raises its version.

The salvage starts only once every replica of every other site has followed its leader for 10 s, since a stopped one may have everything. During a rebuild, a leader now also hands over to
an incomplete standby that lacks less. By value, the only change is that a recovering site imports no stream before its first copy has passed the purge horizon.

## Testing

The checker accepts the loss of a removed site's write only inside that site's range, and only if the rebuilt site reports no time. Its rules for shipped and multi-site writes are unchanged.
It now also fails a salvage with imports by value.

All six seeds pass, but that shows little: only 1114282 and 121660 still reach a salvage, and the other four take another path. So `-Dsimulator.losesImports=true` forces the state. My first version of it kept logs by a large
retention. That also made checkpoints, and so purges, rare: none of its 119 salvages in 3,000 seeds was for a purge alone. It now suspends trimming instead.

That first version still found **a wrong answer, in seeds 250 and 1730**. A tombstone of an open round was released, so the rebuild did not reissue it, and it was in the lost range, so copies
omitted it. A standby that then copied from its leader kept an older version of the key for good. Logging tombstones in full had made that easy to reach. Copies now include such tombstones.

| Seeds | Salvages | With a removed site's loss | Failed |
| --- | --- | --- | --- |
| 2,000 forced, large retention, after that fix | 142 | 139 | 0 |
| 4,000 forced | 355 | 202 | 2, below |
| 200 forced, three sites with takeovers | 11 | 9 | 2, below |

None of those failures was of a safety check. Three planted bugs each fail `SalvageScenarioTest`: tombstones by reference, no handover to an incomplete standby, and copies that omit released tombstones.

## Sites that were taken over

Both failures with takeovers were rebuilds whose sources had all lost the imports of a site that was taken over. I first thought that this needs a new fence, because a feed at that site's final sequence
would not be refused. It is enough to end the new range above that sequence. The rebuilt site then takes every record that names a lost site. The checker no longer counts the queue of such a site in a salvage, as for a removed one.

## An older defect: a version used twice

Forced seed 7288 had no salvage, and a script reproduced it **with imports by value**. Site 1 moves a record to site 0, and site 2 does not get that move. Site 0 is taken over, and site 1 inherits the record at
version 1,000,000,003. Site 1 is then destroyed. At site 2 the record still names site 1, so the rebuild raises it by one step, to 1,000,000,001, and its second write reuses a version.

| Option | Result |
| --- | --- |
| A rebuild raises a successor's records further | A takeover after that rebuild would then raise too little. Not built |
| The successor writes inherited records only once another site has its moves | After a failover that needs another site, or a new logged state. Not built |
| The finalizer selects a successor whose moves another survivor has | **Chosen** (K5, `LostSuccessorScenarioTest`). Usually that is the finalizer, as before. |

With the salvage of taken-over sites, and before that last change, 2,000 forced seeds with three sites and takeovers had no safety failure, and two failed for the second limit below.

At `2dca01b9`, the 12,500 default seeds from 1,800,000 pass. So did 30,000 others on four earlier builds of these changes, 4,000 with takeovers forced on, and 2,000 with purges, losses and changes of sites forced on.

That choice left two gaps, each reproduced by a script that fails without its fix:

| Gap | Fix |
| --- | --- |
| If every other survivor was drained, the finalizer did not wait | It waits for a drained site's stream too. It does not wait for a site that is still being added: if the successor is then destroyed, no complete copy of the data is left |
| By reference, the survivor that had the move could lose it with an old disk (forced seed 7288) | Every site logs a move in full. An insert's move stays a reference, because it is four of five rows of a bulk import, and a rebuild starts a missing key above all earlier versions |

The wait has a price. A drained site that is behind the retention can take no copy during a takeover, so 2 of 20,000 seeds (8007993, 8016875) then waited for ever. Undraining it makes it a possible successor.
The manual now says so, and the simulated operator does it after 30 s, but only for a site that lacks writes of the one undrained survivor. I preferred that wait to a timeout, which would have reopened the gap.

Moves are under 0.1% of the main job's writes, but a drain or a takeover now costs as much queue space as by value. In exchange, a removed site's records have all moved in full, so a salvage can lose only inserts that it ordered.
After a purge, a takeover or a rebuild, new keys start above version 1, so their moves are logged in full too.

Seven scripted tests relied on a lost move. I first gave five of them other set-ups, missed two, and a second reader showed that a deleted line of `Rebuilder` then went unnoticed.
Logs of 0.1.0 still have such moves, so all seven now keep their set-up and assertions, on a simulated log that omits those payloads.

## Limits

- **A takeover's merge did not salvage**, until [bug 90](bugs/090-recoveries-that-never-end.md). In three of 2,500 forced seeds with takeovers, no site recovered; in the two that I read, both survivors were below a purge's end after old disks, and neither became complete.
- **No rebuild.** In one forced seed the last remaining site lost both disks after a removal. It serves its own records, but stays incomplete.
- **An old disk that skipped its trimmed log** may have purged records, so it does not salvage. Emptying it helps. No test covers that.
- The other forced failure has no salvage. Two sites were being added when the only older one was destroyed. One of them knew no other site, and the rebuild waited for it.
- Logs of 0.1.0 have moves by reference, so the gap above stays open until they are trimmed.
- Forced seed 8201985, with seven sites, exceeds the simulator's 5 million events. The end of its trace has only periodic messages; I did not look further.
- Logs of 0.1.0 have tombstones by reference. A salvage from a disk older than the upgrade could bring such a record back, if the log were still untrimmed a tombstone retention later.
