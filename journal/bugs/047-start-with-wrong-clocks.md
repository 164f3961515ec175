# 47. Nodes that start with a clock ahead delete by it

State: partly fixed

Known from [the entry on expiry](../expiry.md), and shown by a model tester: a lone node deleted 50 of 50 records.

**Cause.** After 30 s without a peer, or at any agreement, the wall clock counted as right. [The design](044-wrong-clock-at-one-site.md) added the deletion limit, which stops deletes that no request needs.

## What that left, and is fixed

Each case failed in `ExpiryScenarioTest` before its fix. A model tester showed the third on real processes, where it now passes; the others were not run there.

| Case | Fix | Test |
| --- | --- | --- |
| After all nodes started ahead, a `LATEST` read deleted its record | While the limit is over five minutes behind the clock, the master hides the record instead. The asking site passes that reply on, because its own copy would show the record | `readDeletesNothingAfterAStartOfAllNodesWithClocksThatAreAhead` |
| A lone node that was ahead deleted records after half of their time, because the limit ran at twice the uptime | On an unconfirmed clock it runs at the uptime's rate | `loneMasterWithAClockThatIsAheadKeepsARecordForItsWholeTimeToLive` |
| A lone node that was ahead deleted a record for a replacement or a delete that it then refused | The reasons for a refusal are tested before the delete too | `refusedWriteDeletesNothingAtALoneMasterWithAClockThatIsAhead` |
| Two voters started together, one behind, and both served expired records | The limit is a time that has passed, so a clock that is a minute behind it loses the tie | `oneOfTwoSitesThatStartsBehindItsLogAdoptsTheOthersTime` |

The last fix is safe only with the second. At double speed, a site that had run alone with clocks ahead would have a limit in the future, and outvote the right site.
For the same reason, a limit that starts on an unconfirmed clock, in a new log, is neither stored nor sent.

**Cost.** After an outage, a `LATEST` read can return a version on which a condition then fails once, because the write has the record deleted first. The five minutes spare an ordinary restart that,
and so a smaller error still lets a read delete. An unconfirmed node holds requests for records that expired during its outage twice as long as before, and its other deletes stay late by the outage.

## What cannot be removed

**Most voters start ahead: records read as absent, and a write deletes its record.** Take a cluster that stops at time t, with a record that expires at t + 1 h. In one history it starts at once, with clocks a day ahead.
In the other it starts a day later, with right clocks. Disks, clocks and messages are equal in both. In the second, the record must be absent, and an update must start from no fields. So the same happens in the first.
The only answer that is right in both is none until the uptime has reached the expiry time. That would refuse each login with an expired key after every real outage, for up to its whole time to live.
A single replica (one site with `replicas = 1`) is this case with one voter. The site's other nodes could be asked, but have no replica of the partition to answer a ping; that was not built.

**Two voters start with different clocks, both after the log: a time to live is too long.** Either the earlier clock is right and the outage was short, or the later is right and the earlier stood still while its machine was off.
A write must store one time. Counted from the earlier clock, it is too early in the second history, and the record is lost at the correction. Counted from the later, it is too late in the first. The late one loses nothing.

A write that times out between an unconfirmed node's delete and its own turn also leaves the record deleted. It would have replaced it.

`updateKeepsOtherFieldsAfterAStartOfAllNodesWithClocksThatAreAhead` and `timeToLiveEndsOnTimeIfOneOfTwoSitesStartsAhead` are expected to fail.

## A lead that did not show

One of three sites that start together, with clocks ahead, did not lengthen the first time to live: `firstWriteGetsTheRightTimeIfOneOfThreeSitesStartsAhead` passed before these changes.
