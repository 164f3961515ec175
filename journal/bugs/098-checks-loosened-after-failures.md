# 98. Checks that were loosened after a failure

State: fixed

A review of the history found these changes.

| Change | State |
| --- | --- |
| The simulated operator undrained a site (13524c26) | Fixed with [bug 74](074-takeover-waits-for-drained-site.md). It no longer does, and `DrainedSurvivorScenarioTest` covers the wait that this hid |
| `RestoreCalls` skipped hash and counter keys (6f304919) | Restored. Each such key's restored fields are a `HGETALL` at the restore's time, which must fit into the order of its commands. One run with 6,400 such commands passed |
| 015539c0 removed a guard from `MembershipExchange.mayJoin` | Restored: a new log learns nothing from a removed site. `SiteChangeScenarioTest.emptySiteDoesNotLearnTheMembersFromTheRemovedSite` asserts that again |
| The simulator accepts any loss in a reported range | `Timeline` also fails a loss of a version that a survivor has logged. What it accepted were imports that were applied but logged only by reference, and [bug 88](088-imports-by-reference-lose-writes.md) removed those |
| `PrefixScenario` waits for slow calls before its cut (f63beb57) | Kept. It exempts no call: each one of a change must still succeed, and the wait only keeps the cut from failing it. Without it, a loaded machine decides the result. A run without the wait (seed 21009, two sites, load average near 100) passed, with no call pending at the cut |
