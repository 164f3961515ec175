# 225. At the first start after an upgrade, a site with clocks ahead deleted its records everywhere

State: fixed

Found by a model tester of histories. One of three sites started 8 h ahead, 15 s before the others, and 30 of 30 records with an hour to live were gone.

**Cause.** Entries and checkpoints of 0.2.0 have no [deletion limit](044-wrong-clock-at-one-site.md), so the limit started at the wrong clock.

**Fix.** An older entry's time is its limit. After a clean stop no entry is replayed, so a replica that has no limit reads the log's last entry before it leads.
Starting no limit on an unconfirmed clock would not cover a start of all sites ahead, and would hold a lone site's requests without end.

**Cost.** One read of the log. After the upgrade, the deletes of expired records lag by the stop and the idle time before it, for up to an hour, as after any outage.

**Test.** `ExpiryAfterStartScenarioTest.firstStartOnAnOlderLogWithAClockThatIsAheadDeletesNothing`.
