# 221. `ChangeFeed` counted its consumer's idle time as an outage

State: fixed

A model tester of the clients found it by reading; it was not run on real processes.

**Cause.** The two minutes after which `nextBatch` throws ran from a partition's first failed pull. A consumer that paused for that long after one refusal got an exception at the next.

**Fix.** `OutageTimer` adds up the intervals between failures, and counts each as 11 s at most, which is longer than any attempt.

**Test.** `OutageTimerTest`. `pauseBetweenTwoFailuresCountsAsOneAttempt` fails without that bound. No test pauses a real feed for two minutes.
