# Purging tombstones

A deleted key stayed for ever. An erased e-mail address was still on the disks of five sites, and after 20 million deletes an export of
10,000 live records took 176 s instead of 6. A tombstone cannot simply be dropped, because it has three jobs: it names the key's master,
it holds the last version, and it overwrites the record in a replica that catches up by a copy. The rules are
[G1 to G9](../docs/protocol.md#tombstone-purge). The options without figures were rejected by reasoning, and not built.

## Giving up mastership

| Option | Result |
| --- | --- |
| Each replica drops a tombstone at a fixed age | For a moment one site sends the key's writes to its master and another to the insert site, so two sites write it |
| One logged move per key to the insert site | 20 million deletes cost 20 million more mutations at every site, and in every feed |
| A round that hands over every tombstone below a cursor | **Chosen.** A few changes of the membership per round, whatever the number of keys |

The membership is in every log entry, so the purge's state is too: nothing before the first round, and then 107 bytes with five sites, or at most
about 260 while a round is open (counted from the format). A request has no further message, disk read or allocation, except that a write
to a purged tombstone that is not cached loads it.

## Versions

A floor per key would be a tombstone again. A round raises one offset per partition to the highest version that it purges, and every later insert starts
above it. So a key that was written a million times raises the first versions of its whole partition by a million. That is
harmless, since a generation has 10^12 versions, but applications see first versions other than 1.

## Age

A tombstone has no time, and those of release 0.1.0 could not have got one. A wall-clock time would also let one clock step purge everything.
Each replica instead samples its cursor eight times per retention, on the monotonic clock. Two first versions were wrong:

- The samples were only in memory. A cluster that restarts more often than the retention would never have purged. Checkpoints now store their ages.
- Only the coordinator counted. After a long cut, a round started as soon as the site was reachable, and the feeds of that site were refused before they had
  the deletes. Now every site must have had the horizon for the retention. The coordinator picks one that is a sample older, so that
  the others normally prepare at once. The price is that a new site, or a leader with a new disk, delays the purge by one retention.

## Replicas that were away

Every site takes part in a round, but a dead standby or an old disk does not, and it may still have the record.

| Option | Result |
| --- | --- |
| Wait for every replica | One dead node blocks the purge, and an old disk can still return later |
| Wipe such a replica | With imports by reference it may be the only one with its site's own writes |
| The source lists its keys, and the receiver drops the others | **Chosen.** It reads only the key index, and only copies to a replica below the horizon have the lists |

The receiver writes a marker instead of removing the record, because a crash can make it replay the key's deltas. A leader that has itself
restarted from before a round cannot tell what was purged, so its standbys cannot copy from it until it has reached another site.
That needs imports by reference, an old disk, an empty disk and a cut at once.

## Defects of the first version

The first version failed 15 of 500 seeds. Most failures were checks that did not know about released tombstones. These were real:

| Defect | Found by |
| --- | --- |
| A write to a released tombstone that was not cached used its outline, and waited for ever | Simulator |
| A drain ended before the other sites knew the site's release, so they kept forwarding to it | Simulator |
| A standby restarted its copy without end if its leader was below the end of the round | Simulator |
| The fix for that made the standby wait, and a new site's leader then waited for that standby, so its first copy almost stopped | Simulator, in 1 of 11,500 seeds |
| An incomplete leader answered `VERSION_NOT_FOUND` for a purged version while it was below the end of a later round | Simulator, in 1 of 17,750 seeds |
| The key index showed the stored placeholder of a damaged live record as a tombstone, so a replica would have removed it | Reading. The simulated store was more exact than the real one; both now share a contract test |
| A tombstone that the coordinator had not seen could be above the floor, and its version be used again | Reading. A round now covers only versions up to its floor |
| A failed condition on version 0 was reported as definite, although another attempt could commit after the release | Reading |
| A key that was inserted between a copy's scan and its key list kept its purged record at the receiver | Reading |

The longer runs also found an older defect. A site that exports its log started its rebuild once another site's leader had checkpointed it. With imports by
reference, a failover there then lost five writes. It now waits for all replicas of that site.

## Results

All seeds had purging forced on. In about a third, takeovers, losses and changes of sites, prefixes and expiry each had a probability of 0.5 to 0.7.

| Seeds | Completed a round | Failed |
| --- | --- | --- |
| 11,500, after the first fixes | 6,622 | 8: seven errors of the checks, about the writes of a fenced site, and the stalled first copy above. All pass now |
| 17,750 further ones | 10,306 | 4, all with imports by reference: the wrong `VERSION_NOT_FOUND`, which passes now, and three rebuilds that do not start |

Two of those rebuilds are the first limit below. In the third no round had completed: its only serving site lacked the imports of a lost and of a removed site.

Of 32 planted bugs, 21 were found: 13 by at most 200 seeds, and 8 by scripted tests. Three were found only after a check of each round's end had been added.
The other 11 survived 120 to 200 seeds, and only [later scripts](bugs/100-gaps-in-test-coverage.md#the-13-planted-bugs) catch them:

| Rule | Planted bug |
| --- | --- |
| G3 | A site still counts as the master of a released tombstone; a drain ignores the release |
| G5 | A removal does not wait for the checkpoint; a late copy is accepted |
| G6 | A sweep goes beyond the horizon; a marker has version 1; the source is below the end; streams continue during a sweep; an insert during the scan is ignored |
| G7 | The floor counts before the end; a forwarded request keeps its purged version |

A cluster on the directories of release 0.1.0, with a retention of 15 s, released that fixture's 39 tombstones after 49 s. 19 of the keys were created again,
each above its old version. After three restarts `verify` found those and the 235 live records, and no other key. That was one run.

## Second review

Three seeds failed at 47c2dfb4 and passed later, possibly only through new random draws. Each was replayed at that commit with only the checks of 2a31ded3 added.
The traces are the same up to the old failure, and all three then run to their end. The checks were wrong, and the product was not:

| Seed | Failure | Cause |
| --- | --- | --- |
| 23426, 202102 | Released too early | A site that was taken over, and still cut off, deleted a key. That tombstone is in a lost range and at no survivor, but the horizon was beyond its sequence |
| 23352 | Write after the release | The takeover had logged the release for a fenced site. That site was cut off and could not know, and the survivors no longer imported its writes |

| Changed check | Verdict |
| --- | --- |
| A release skips lost versions | As strict as before for every version that survives |
| A write up to the release's sequence is allowed | Too wide: it trusted the sequence in a site's own release. It now applies only to a release that another site has logged |
| The end of a round | New. It requires a checkpoint at one replica per site, which is less than G4's live replicas. G5 rests on each replica's own checkpoint |
| While a site is cut off, a standby may wait for a leader that is below the end | Too wide: it asked the product's own `allowsCopy`, in either import mode. It now states the condition itself, and only for imports by reference |
| A lost reissue needs no report unless it survives | Stricter than before. The version that it was raised from is still checked |

Of 8,000 new seeds with the default probabilities and 2,000 with purges and prefixes forced on, one of each failed. Both were defects of the product:

- **601612.** A standby that had missed the first round answered an `ANY` read with a marker: absent, but with the floor as its version and site 127 as its master.
  The filter had a shortcut for partitions with no round, and a standby adopts the membership only at the end of its copy. The shortcut is gone.
- **502560** has no purge. It is in the [takeover's journal](site-takeover.md#a-failover-after-the-raise).

With the takeover's fix, 11,000 default seeds and 2,000 forced ones ran. With both fixes, 6,600 default seeds, 2,100 forced ones and 3,300 with takeovers forced on ran.
No safety check failed. Two forced seeds, 611981 and 620779, failed with and without the fixes: a rebuild whose only serving site has lost its imports by reference.

The rebuilds of the first limit below still wait. Starting one from an incomplete source could bring a purged record back, so there is no small fix. [A later change](salvage.md) ends that wait.

## A skip during a first snapshot

A first snapshot that fell behind the trimmed log started again with a base of 0. That position could not tell how current the consumer's records were,
so G9 refused it once the partition had purged anything, and a full backup failed.

| Option | Result |
| --- | --- |
| Exempt a base of 0 from G9 | The consumer keeps a record whose delete it skipped, if that is purged before the new scan gets there |
| Start again, and keep the cursor of the skip for G9 | Safe, but copies the partition again |
| Keep that cursor as the base, and the slot that the scan had reached | **Chosen.** Before that slot only changes are repeated. Past it, the position is that of a first snapshot again |

The position keeps a slot, not a key, because keys in positions must be masked for restricted identities. A flag in the slot's spare bit announces it, so stored positions stay valid.

Of 8,000 new seeds with a purge probability of 0.7, 847 had such a skip, and none failed. A page that was not ended at that slot failed 4 of 500 seeds.
Dropping G9 for such a position survived 1,000 seeds, so `PurgeScenarioTest` and `FeedCursorTest` have that case. No backup of a real cluster was made to skip.

## The walk after a restart

`TombstoneRemover` walks the key index once after each start, at 1,024 keys per 50 ms and replica. That stays. The walk is also what repeats the removals
that a crash lost. Skipping it needs a mark in the checkpoint that is durable only after those removals, and a wrong mark would keep an erased key on disk.

## Limits

- With imports by reference, a site can lose imports in a failover, or with an old disk. If its leader is then below the end of a round, and the only other site that
  had them is lost, that site's rebuild found no source and waited for ever, until it learned to [salvage](salvage.md). Imports by value, the default, are in the site's own log.
- A record of a lost range, which a replica hides, is not removed from its disk.
- The Java client of 0.1.0 still takes a failed condition on version 0 as definite. That is wrong only if it has another attempt in flight while the key's tombstone is released.
