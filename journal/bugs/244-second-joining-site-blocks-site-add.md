# 244. `site add` fails while a second new site waits

State: fixed

Found by a model tester (review of fixes). Release 0.2.0 has it too.

**How it showed.** Two new sites were started on empty directories. `site add` of either failed after 60 s with "register-site got no answer".

**Cause.** The command registered its site at every other one. A site that knows no cluster ID names no leader to clients, so the command was never sent there.
If the failed command was that of the higher ID, it had also registered that ID at the serving sites, which then refused the lower one.

**Fix.** At such a site, `NodeAdmin` asks all nodes in turn. `site add` refuses at once while a waiting site with a lower ID is not registered.

**Tests.** `SiteMembershipAdminTest.siteIsAddedOnlyAfterAWaitingSiteWithALowerId` and `NodeAdminTest.asksAllNodesInTurnAtASiteThatHasNotJoined`.
