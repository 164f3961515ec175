# 178. `site rebuild` reports a failure in a cluster that is closed for a restore

State: open

Found by a model tester of the restore's fixes, in 3 of 3 runs; 0.2.0 has it too. The rebuild ends, but the command waits for all of `--wait`, and exits with 1.

**Cause.** `SiteAdmin.rebuildSite` waits for `State::isServing`, which excludes `RESTORING`. `site add` has the same test.

No fix was attempted, and it has no test yet.
