# 231. Sites that stopped during a `site add` confirm each other after their takeover

State: fixed

Found by a model tester (operator's tools), who tried to break the fix of [bug 68](068-old-nodes-serve-after-a-takeover.md).

## How it showed

Four sites added a fifth. `north` and `south` lost power while it was `JOINING`. It began to serve, and the three took the two over. These started again and reached only each other.
`north` answered `LATEST` with the old password, and acknowledged a `SITES 2` write that was lost.

## Cause

`IncarnationGuard` counted only the sites that had joined in its own, outdated, membership. Two of four sufficed, although the takeover had three of five.

## Fix

A site that the replica has logged as `JOINING` counts as a member, unless it answers that it is still joining. A lone site does not count it, because the new site can catch up only with that one, which then logs its phase.

The tester also read that the tie rule of [bug 73](073-cancelled-or-lost-new-site.md) lets half of the sites take over the other half, if that was last seen as new. That was not reproduced. The confirmation now breaks a tie in the same way, by the lowest site ID.

## Cost

In a cluster of four, two sites that reach only each other after a restart need `site confirm`, unless one of them has the lowest ID.

## Tests

`UnconfirmedSiteScenarioTest.siteThatWasJoiningMayHaveCompletedAMajority` and `onlyTheHalfWithTheLowestSiteIdIsConfirmed`. Both failed before the fix. They assert the rule, and run no takeover.
