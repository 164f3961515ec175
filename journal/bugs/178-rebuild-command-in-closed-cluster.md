# 178. `site rebuild` reports a failure in a cluster that is closed for a restore

State: fixed

Found by a model tester of the restore's fixes, in 3 of 3 runs; 0.2.0 has it too. The rebuild ended, but the command waited for all of `--wait`, and exited with 1.

**Cause.** `SiteAdmin.rebuildSite` waited for `State::isServing`, which excludes `RESTORING`. `site add` had the same test, and so had the choice of a takeover's proposer.

**Fix.** All three accept `RESTORING` (`SiteReport.hasJoined`). It costs nothing.

**A drain in a closed cluster.** A model tester of the operator's tools then found that `site undrain` never sent its order there, because `RESTORING` hid the drain, and a restore cannot finish with a drained site.
The status now has `drain_ordered`. `site status` shows such a partition as `DRAINING`, `site undrain` works, and `site drain` and `site remove` are refused at once in a closed cluster.

**Test.** `RestoreFaultTest.siteCommandsEndInAClosedCluster` runs these commands in a closed cluster.
