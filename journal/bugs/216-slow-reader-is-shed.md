# 216. A client that read its replies slowly was taken for stalled

State: partly fixed

Found by a model tester of the clients. It came with the fix of [bug 36](036-large-redis-pipeline-deadlocks.md), and no release had it.

**How it showed.** A client sent 250,000 `GET`s of 2 KB records, and read the replies at 400 KB/s. 45,867 got `REFUSED`.

**Cause.** `ReadAhead` took a channel that stayed unwritable for 2 s for a client that reads nothing. The kernel accepts more output only once a third of a send buffer of megabytes has drained,
and a channel with large replies can stay unwritable although it makes progress.

**Fix.** A client has stalled only if its unsent bytes have not fallen in those 2 s. A Redis connection's send buffer is 128 KiB, which Linux doubles, so that they fall in small steps.

**What remains.** TCP shows a reader's progress only when its window opens, so one that reads under about 50 KB/s (by calculation) still looks stalled. It is shed only once 40% of the port's buffers are in use, and the refusals are definite.
Waiting longer would only lower that rate, and would leave a client that is blocked in its write to time out and resend.

**Cost.** One connection carries at most about 256 KiB of replies in a round trip.

**Test.** `ReadAheadTest`. No test in CI covers the send buffer. `ConnectionLimitsTest.shedsNoRequestOfAClientThatReadsVerySlowly` is expected to fail.

**Since 0.3.0.** Netty counts a buffer as pending until all of it is sent, so a reader of 1 MB values needed 500 KB/s. Progress within a buffer now counts (`ReadAheadTest`). A `:bulk` connection may pause for 20 s, which lowers the rate to about 5 KB/s.
