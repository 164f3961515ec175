# 284. The end of an abandoned pipeline overwrote a later write

State: partly fixed

Found by a model tester of the fixes. [Bug 25](025-paused-node-applies-abandoned-write.md) had named the case, but not shown it.

**How it showed.** A client sent 15,000 `HSET`s of one key, 3.6 MB, within 0.1 s. Another connection set that field 3 s later, and the old value stayed, in 3 of 3 runs. The node had refused the writes that it held at 2 s, and then ran further ones.

**Cause.** Those had waited in their sender's buffer, because the node stops reading at 4 MiB. `ArrivalTracker` charged that wait only after one suspension of over 1 s, and here there were many short ones.

**Fix.** When a Redis reply is sent over 2 s after its command arrived, and the node has left input unread, further input gets that command's arrival time. That lasts until a poll finds no input, or for 1 s.

Rejected on paper: summing the suspensions. A healthy stream of writes is suspended most of the time, and would be refused.

**What remains.** A sender whose backlog the node serves with no command taking 2 s, such as a bulk load of different keys: its wait is invisible, like that in a client's own queue. So is a backlog beyond what the node refuses in that second,
or one from a sender whose round trip exceeds a poll of about 20 ms. HTTP pipelines keep the rule of bug 25.
`ArrivalTrackerTest.chargesInputThatWaitedInTheSenderDuringManyShortSuspensions` is expected to fail for the first case. In the others the node sees a delayed write, as in bug 25's expected failures.

**With an idempotency key** or a deadline, a `RECORD.` write is protected as in [bug 25](025-paused-node-applies-abandoned-write.md#a-write-with-an-idempotency-key), wherever it has waited.

**Cost.** Once a connection's backlog exceeds 2 s, its new writes can be refused for 1 s more, so a large `redis-cli --pipe` can get more refusals.

**Test.** `ArrivalTrackerTest.chargesInputThatWaitedInTheSenderBehindAnExpiredRequest` and `RequestDeadlineTest.refusesAWriteThatWasUnreadWhileAnExpiredCommandEnded`. On real processes, 0 of 12 later writes were overwritten, and a stream with 3,000 writes in flight had 265,483 writes and no error.
