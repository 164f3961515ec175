# 100. Gaps in the coverage of the tests

State: fixed

A review of the tests found these gaps.

| Gap | State |
| --- | --- |
| No test covered the fixed race of `SegmentPool.delete`, which lost entries | Fixed: `SegmentPoolTest.keepsTheFileOfASpareThatIsCreatedDuringADeletion` |
| CI ran 7 of the 47 fault scenarios, and neither `storage-node-death` nor `site-cut-off` | Fixed: `CheckOutagesTest` adds those two, so CI has the specification's three failures. The other 38 do not fit its time |
| 11 of 32 planted bugs of the purge were never found ([tombstone purge](../tombstone-purge.md)) | Fixed, below |
| No test covered two safety rules of takeovers: K9 while the successor logs a rejoin, and K4 during a second fence ([site takeover](../site-takeover.md#planted-bugs)) | Fixed, below |
| No copy of a full-size standby was audited | Done once, outside CI: after [a rebuild of 16 million records under load](091-unexplained-stalls-under-load.md#at-the-full-size), `verify` found no difference |

## The 13 planted bugs

Each was planted again, alone, from its description. The scripts that existed for purges, takeovers, salvages and old logs found one of them, the source below the end.
Each now fails a script of its own, so none was harmless. Writing those scripts found bugs [285](285-second-fence-reuses-versions.md) and [286](286-delta-applied-to-marker.md), which tens of thousands of seeds had missed.

| Rule | Planted bug | Script | How it fails |
| --- | --- | --- | --- |
| K9 | The successor orders a write while it logs the rejoin | `RejoinScenarioTest` | It commits a write to a record that is no longer its own |
| K4 | A lost move makes its target the master during a second fence | `AfterTakeoverScenarioTest.moveThatAnEarlierTakeoverLost…` | Version 5 follows version 1,500,000,004 |
| G3 | A site masters a released tombstone | `PurgeOldDiskScenarioTest.formerMaster…` | A stale `LATEST` read |
| G3 | A drain ignores the release | `PurgeReleaseScenarioTest.drainEnds…` | The site logs the end of its drain too early |
| G5 | A removal does not wait for the checkpoint | `PurgeReleaseScenarioTest.replicaThatReplays…` | A version gap in the replay |
| G5 | A late copy is accepted | `PurgeOldDiskScenarioTest.replicaIgnores…` | A read returns a purged record |
| G6 | A sweep goes beyond the horizon | `PurgeOldDiskScenarioTest.sweepKeeps…` | The only copy of an insert is swept |
| G6 | A marker has version 1 | `PurgeOldDiskScenarioTest.replaySkips…` | A version gap in the replay |
| G6 | The source is below the end | `PurgeOldDiskScenarioTest.siteBelowTheEndIsNoSource…` | A live record is swept |
| G6 | Streams continue during a sweep | `PurgeNewSiteScenarioTest.streamBrings…` | A new site keeps purged records |
| G6 | An insert during the scan is ignored | `PurgeNewSiteScenarioTest.keyThatIsInserted…` | The same |
| G7 | The floor counts before the end | `PurgeOldDiskScenarioTest.siteBelowTheEndAcknowledges…` | A write is acknowledged before the site has it (R6) |
| G7 | A forwarded request keeps its purged version | `PurgeReleaseScenarioTest.writeThatIsForwarded…` | The write ends as `UNKNOWN` |

Most need one of two states that seeds rarely reach: a leader below the end of a completed round, or a new site that can replay an insert but not its delete.
K9 guards against a record that K8's scan has missed, so its script hides a key from that scan.

## New seeds

Of 7,500 new seeds, 4,500 of them with more purges, takeovers or changes of sites, none failed a safety check. In one (9140980), a new site stayed `JOINING`: the only other site in its configuration was removed before the two had joined.
A script confirmed that a restart with the current configuration ends that wait.

Of 500 seeds with `-Dsimulator.losesImports=true`, two stalled in a takeover whose survivors had old disks, as in [bug 90](090-recoveries-that-never-end.md). A third (9210104) was an error of the check:
in a rebuild, it counted the log of a site that had been taken over as a surviving copy, unless the same rebuild gave up writes of such a site. It now never counts that log.
Of 800 such seeds after the fixes of that bug, 9210369 showed the same error. In 9210008 a takeover ended, but its survivors stayed incomplete, since their old disks lacked the imports of a removed site.
