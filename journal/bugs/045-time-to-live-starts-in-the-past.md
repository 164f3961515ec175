# 45. A site that restarted with clocks behind wrote expired records

State: fixed

Found by model testers of expiry and from a lead. 20 of 80 records with an hour to live were absent at once, and 8 of 20 expired ones were served 70 s after the correction.

**Cause.** That of bug 44: the two nodes confirmed each other, and then caught up only at double speed.

[The design](044-wrong-clock-at-one-site.md) has the fix and its cost. A node that hears nobody starts a time to live at the deletion limit if its clock is behind that. The limit misses the time from the last entry to the restart, so such a time to live is that much too short.
The first version also subtracted the 2 s tolerance from it, and its test showed 4.8 s of error.

**Tests.** `ExpiryAfterStartScenarioTest.siteThatStartsWithWrongClocksAdoptsTheTimeOfTheOthers` and `timeToLiveDoesNotStartOnALoneClockThatIsBehindTheLog`.
