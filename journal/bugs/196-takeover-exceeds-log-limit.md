# 196. A takeover's merge exceeds `queue.max_size`

State: partly fixed; the rest is a limit

A part of [bug 95](095-overload-and-disk-limits.md). In the test, the finalizer lacks 10 MB of the lost site's records, and its log of 4 MiB grew to 8.4 MB.

**Cause.** Copies pause while the log is nearly full, but never did during a takeover. The other survivors may be unable to import the finalizer's writes, and so to free its log, until the merge has ended (`FullLogTakeoverScenarioTest`).

**Fix.** The merge and the reissue now pause whenever a reachable site has the finalizer's writes up to its checkpoint, since the log can then be trimmed (`Importer.canTrimToCheckpoint`).

**Cost.** Such a takeover waits for checkpoints.

**What stays.** If no survivor can import those writes, the log has their only replayable copy, and the merge must pass through it. A pause would never end, and a trim could lose them, so the limit is exceeded by the merged records.
`mergeKeepsTheLimitAlthoughTheLogCannotBeTrimmed` is expected to fail: with the finalizer's stream stalled, its log of 4 MiB grows to 10.0 MB.

**Test.** `MergeLogSizeScenarioTest`.
