# 24. An `ANY` read at a standby whose disk hangs ignores its timeout

State: fixed

Found by a model tester (leads).

**How it showed.** HTTP reads with `timeout_ms=1000` took up to 30 s, and a Redis pipeline 36 s, at a node whose disk reads never completed.

**Cause.** `StaleReader` looked at a read's deadline only when its load ended, and `LocalRead` relies on the replica to answer.

**Fix.** While reads wait for loads, `StaleReader` checks their deadlines every 25 ms. A `LocalRead` then continues through the client for the rest of its timeout. A load that
has not ended still counts towards the limit of 10,000.

**Cost.** A map entry for each uncached read at a standby.

**Test.** `SlowDiskScenarioTest.readAtAStandbyWhoseDiskHangsEndsAtItsDeadline`.
