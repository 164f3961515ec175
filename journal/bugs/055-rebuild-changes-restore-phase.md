# 55. A site rebuild closed a restored cluster, or opened an unfinished one

State: fixed

A model tester of backups found it.

## How it showed

After a rebuild of the site at which a restore had been finished, all nodes answered `RESTORING`. After a rebuild of the site at which one had been
started and kept closed, all nodes served.

## Cause

The cluster's phase is the highest in any site's `Member`, and only the site that got the command wrote it there. A rebuild replaces that entry by one with the phase `NONE`.

## Fix

Every site copies the highest phase into its own entry, in the log entry in which it learns it (`MembershipExchange.adoptRestorePhase`). Any survivor
then keeps it. Clusters that 0.2.0 restored do so at their first tick. Raising the phase inside `Membership.merge` was rejected: the sites' views of one
entry would differ, and drains compare them.

## Cost

None. The format is unchanged.

## Tests

The two rebuild tests of `RestoreScenarioTest`.
