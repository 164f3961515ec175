# 88. Imports by reference lose writes that other sites had

State: fixed

Known from [the journal](../salvage.md). A model tester (history checks) showed both parts on real processes. Both needed `replication.imports = "reference"`, which was not the default.

## Fixed: a salvage gave up what an impaired standby had

A rebuild found no complete leader. One standby had all records, but the rebuilt site could not reach it, so it counted as impaired, and its leader did not hand over. It also counted as following,
so the salvage started after 10 s, and 10 of 10 users were gone.

A leader now reports its site as settled only if no current standby lacks fewer imports than it does (`Standbys.isLeaderBestSource`). The rebuild waits, and names that site, until the standby can lead.
My first version compared every standby, and stalled a salvage for good: one that waits for a copy reports that it lacks nothing.

The test is `ForcedRecoveryScenarioTest.rebuildWaitsForAnImpairedStandbyThatHasTheImports`.

## Fixed: a crash of all survivors, with the loss of the origin

The survivors had returned 10 new passwords. Their storage processes were killed, and the origin was destroyed. After the takeover or the rebuild, all 10 were the old ones.

By reference, a payload is in the survivors' memory until their next checkpoint, and durable only at its origin. Once both are gone, no procedure can recover it.

| Option | Result |
| --- | --- |
| Hide an import until a checkpoint has it | Delays every remote read by minutes. Not built |
| One other site logs each import in full | A third site can still return a write before that one has it. Not built |
| Refuse the value `reference` | The file of every local cluster of 0.1.0 has it, so none would start. Not built |
| Always log imports in full, and read `reference` as `value` | **Chosen** |

The core still reads logs with references, and the simulator still writes them, to test that. What an earlier release logged by reference stays so: the first start fetches it again from its origin, unless a checkpoint has it.

A takeover, and the export before a rebuild, used to wait for checkpoints only if the *current* setting was `reference`. That was wrong after every change of the setting, and would now have been wrong after every upgrade.
They now ask whether the log's first entry is of an earlier release (`Replication.mayHaveReferences`).

**Cost.** Only for clusters that had chosen `reference`: at five sites [8% more CPU, and 7.0 instead of 2.1 KB of disk writes per write](../imports-by-reference.md), and a log that holds all sites' writes.
The headline figures of 0.2.0 were measured by reference, and were not measured again.

The test is `ImportDurabilityTest.siteThatRestartsDuringACutReadsItsImportsAlsoAfterAChangeOfTheSetting`. `SiteLossLimitsScenarioTest.writeThatOtherSitesHaveAppliedSurvivesTheirCrash` now runs by value, as every node does.
