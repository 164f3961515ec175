# 88. Imports by reference lose writes that other sites had

State: partly fixed

Known from [the journal](../salvage.md). A model tester (history checks) showed both parts on real processes. Both need `replication.imports = "reference"`, which is not the default.

## Fixed: a salvage gave up what an impaired standby had

A rebuild found no complete leader. One standby had all records, but the rebuilt site could not reach it, so it counted as impaired, and its leader did not hand over. It also counted as following,
so the salvage started after 10 s, and 10 of 10 users were gone.

A leader now reports its site as settled only if no current standby lacks fewer imports than it does (`Standbys.isLeaderBestSource`). The rebuild waits, and names that site, until the standby can lead.
My first version compared every standby, and stalled a salvage for good: one that waits for a copy reports that it lacks nothing.

The test is `SalvageScenarioTest.rebuildWaitsForAnImpairedStandbyThatHasTheImports`.

## Open: a crash of all survivors, with the loss of the origin

The survivors had returned 10 new passwords. Their storage processes were killed, and the origin was destroyed. After the takeover or the rebuild, all 10 were the old ones.

By reference, a payload is in the survivors' memory until their next checkpoint, and durable only at its origin. Once both are gone, no procedure can recover it. It would have to be made durable before
it is applied, which is the default mode, or be hidden until a checkpoint has it, which delays every remote read by minutes. The remaining fix is to remove the setting. I did not, because it would break the configurations that use it.
Writes with `SITES 2`, moves and deletes are logged in full, and survive.

The test is `SiteLossLimitsScenarioTest.writeThatOtherSitesHaveAppliedSurvivesTheirCrash`, which is expected to fail.
