# 98. Checks that were loosened after a failure

State: fixed

A review of the history found these changes.

| Change | State |
| --- | --- |
| The simulated operator undrained a site (13524c26) | Fixed with [bug 74](074-takeover-waits-for-drained-site.md). It no longer does, and `DrainedSurvivorScenarioTest` covers the wait that this hid |
| `RestoreCalls` skipped hash and counter keys (6f304919) | Restored. Each such key's restored fields are a `HGETALL` at the restore's time, which must fit into the order of its commands. One run with 6,400 such commands passed |
| 015539c0 removed a guard from `MembershipExchange.mayJoin` | Restored: a new log learns nothing from a removed site. `SiteChangeScenarioTest.emptySiteDoesNotLearnTheMembersFromTheRemovedSite` asserts that again |
| The simulator accepts any loss in a reported range | `Timeline` also fails a loss of a version that a survivor has logged. What it accepted were imports that were applied but logged only by reference, and [bug 88](088-imports-by-reference-lose-writes.md) removed those |
| `PrefixScenario` waited for slow calls before its cut (f63beb57) | Restored: the cut again follows one timeout after the change. Seven runs passed, at load averages of 70 to 125 on 32 cores: two of seed 21009 with three secured sites, and five with the options of CI |
| `ImportDurabilityTest` and `SiteLossLimitsScenarioTest` no longer replayed a reference | Restored in the simulator, since this release cannot write such a log. `UpgradedLogScenarioTest` upgrades one, and then restarts during a cut, or loses the origin. Both cases fail if the imports are not logged again in full |
| The fast copy of `SlowLinkScenarioTest` runs without random waits for spare time | Kept. With them, its limit of 2 s depends on the seed: of 24 seeds, 10 exceed it at release 0.2.0 and 11 now, all within 2.4 s. The test keeps that limit, and adds one for the first half of the copy |
