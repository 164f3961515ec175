# 98. Checks that were loosened after a failure

State: partly fixed

A review of the history found these changes.

| Change | State |
| --- | --- |
| The simulated operator undrained a site (13524c26) | Fixed with [bug 74](074-takeover-waits-for-drained-site.md). It no longer does, and `DrainedSurvivorScenarioTest` covers the wait that this hid |
| `PrefixScenario` waits for slow calls before its cut (f63beb57) | Unchanged, and not run without the wait. It may hide the slow HTTP calls of [bug 94](094-slow-failovers-and-successors.md) |
| `RestoreCalls` skips hash keys (6f304919) | Open. It now skips counter keys too, so it compares neither kind with a timeline |
| The simulator accepts any loss in a reported range | Not examined here. It hid bug 88 |
| 015539c0 removed a guard from `MembershipExchange.mayJoin` | The guard is still absent, so a new log can learn the members from a removed site. `SiteChangeScenarioTest.emptySiteThatReachesOnlyTheRemovedSiteDoesNotServe` shows only that such a site does not serve. No other consequence was looked for |

Only the first has a new test.
