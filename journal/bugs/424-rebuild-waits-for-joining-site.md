# 424. A rebuild waited for ever if the only other site was still joining

State: fixed

Found by a model tester, in the simulator. It is a remainder of [bug 90](090-recoveries-that-never-end.md).

**How it showed.** The only site that has served loses its disks just after an added site has logged the cluster's ID, and before that site copies.
The lost site stays `LOST` and awaits the added one, which stays `JOINING` and awaits the lost one. The state should be `SOURCELESS`, with which `site rebuild` fails at once and says what to do.
Nothing is served or deleted, and the remedy is the same: recover the disks, or restore a backup.

**Cause.** `MembershipExchange.getCondition` reported `SOURCELESS` only if the site knew the cluster's ID. An empty site takes nothing from a joining site except that site's own entry (A1), so it never learns the ID.

**Fix.** Without a cluster ID, the state is `SOURCELESS` if another site has sent a status, and the memberships in all statuses list no active site but the lost one and the new sites that have sent them.
A silent site that such a membership lists keeps the state `LOST`, because it may be a source.

**Cost.** None. Only the reported state changes.

**Tests.** `StalledRecoveryScenarioTest.rebuildIsRefusedIfTheOnlyOtherSiteIsStillJoining` failed before. `rebuildAwaitsASilentSourceThatAJoiningSiteLists` guards the silent site.
