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

## A clock that awaits its time daemon has no vote

The argument below omits one input: the kernel's flag for an unsynchronized clock. The usual way to start with a wrong clock is a boot with a bad hardware clock, before the daemon has stepped it.

| Option | Verdict |
| --- | --- |
| No vote for any clock that `adjtimex` reports as unsynchronized | Unsound as a default. A host without a daemon reports that for ever, as the development machine does (`TIME_ERROR`), and so does chrony without `rtcsync`. No clock would be confirmed, and locks and rate limits would stall after each outage |
| The same, for a bounded time after a boot | Every host without a daemon pays at each boot, and a daemon that takes longer still loses records |
| The node waits for the flag before it starts | A reboot during a cut from the time servers would stop a node whose peers know the time |
| **No vote only on a node that has seen the flag before** | Chosen. A marker file tells a late daemon from none, so hosts without one behave exactly as before |

Such a replica sends no wall clock in its pongs, counts none of its own toward a majority, and uses the median of its peers or the time that it has adopted. Unconfirmed, it deletes only up to the deletion limit.
The state ends at the first synchronization, and does not return when a running host loses its time servers. The marker is written only at the current format level, so no earlier release gets such a pong.
The unit also has `After=time-sync.target`, which delays the node only where the operator has enabled the daemon's wait service.

My first version left the slewed time at the wrong start value, from which it falls back by only a tenth of the uptime, so a time to live was still a year too long. An unconfirmed clock now drops that value.

**Cost.** If all hosts reboot while no time server answers, requests that need the delete of an expired record wait until one does, or until the uptime covers the outage. That includes records written since.
Until its first pong, a process still hid records from `ANY` reads by its own clock; see [bug 660](660-wrong-clock-before-first-pong.md).

**Tests.** `updateDeletesNothingWhileMostClocksAreAheadAndAwaitSync`, `timeToLiveEndsOnTimeIfOneOfTwoSitesIsAheadAndAwaitsSync` and `clocksThatAllAwaitSyncKeepTheTimeThatTheyAdopted` failed before. `ClockSynchronizationTest` covers the marker with a simulated kernel.
The real call was run only on a host without a daemon.

## What cannot be removed

This concerns hosts without a time daemon, a node's first start, and a wrong time source. Hiding also concerns a cluster in which every clock awaits its daemon.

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
That was an effect of its seed: [bug 660](660-wrong-clock-before-first-pong.md) has the case.
