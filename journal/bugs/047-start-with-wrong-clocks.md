# 47. Nodes that start with a clock ahead delete by it

State: partly fixed

Known from [the entry on expiry](../expiry.md), and shown by a model tester: a lone node deleted 50 of 50 records.

**Cause.** After 30 s without a peer, or at any agreement, the wall clock counted as right.

**Fixed.** A lone node deletes nothing beyond the deletion limit, except for a requested record whose time its clock passes while it runs. If most sites start ahead, records that no request touches stay for an hour, also across further restarts, and return when the clocks are corrected. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Open.** If most sites start ahead and hear no confirmed clock, records read as absent, and a write or a `LATEST` read of one deletes it. The nodes' state and every message are then the same as after a real outage of that length,
in which those records must expire. Holding such requests until the limit has passed would instead refuse, after every real outage, each login that touches an expired key, for up to an hour. That was not built.

Two voters that start together with different clocks have no majority either. A time to live then starts on the later clock and ends on the earlier: with one of two nodes an hour ahead, a record with 1 s to live was still served. That has no test.

**Tests.** `ExpiryScenarioTest.loneMasterWithAClockThatIsAheadDeletesNothing` and `recordsOutlastAStartOfAllNodesWithClocksThatAreAhead` failed before.
`readDeletesNothingAfterAStartOfAllNodesWithClocksThatAreAhead` is expected to fail.
