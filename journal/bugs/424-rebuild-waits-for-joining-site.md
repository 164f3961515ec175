# 424. A rebuild waits for ever if the only other site is still joining

State: open

Found by a model tester, in the simulator. It is a remainder of [bug 90](090-recoveries-that-never-end.md).

**How it shows.** The only site that has served loses its disks just after an added site has logged the cluster's ID, and before that site copies.
The lost site stays `LOST` and awaits the added one, which stays `JOINING` and awaits the lost one. The state should be `SOURCELESS`, with which `site rebuild` fails at once and says what to do.
Nothing is served or deleted, and the remedy is the same: recover the disks, or restore a backup.

**Cause.** `MembershipExchange.getCondition` reports `SOURCELESS` only if the site knows the cluster's ID. An empty site takes nothing from a joining site except that site's own entry (A1), so it never learns the ID.

**Next step.** Report it if every other listed site has sent a status as a new site, and no site is active in their memberships except these and the lost one. A silent site must keep the state `LOST`, because it may be a source.

**Test.** `StalledRecoveryScenarioTest.rebuildIsRefusedIfTheOnlyOtherSiteIsStillJoining` is expected to fail.
