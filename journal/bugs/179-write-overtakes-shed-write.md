# 179. A Redis write could overtake a shed write to the same key

State: fixed

Found by a model tester of the front ends' fixes, in 3 of 3 runs. Shedding came with the fix of [bug 36](036-large-redis-pipeline-deadlocks.md).

**How it showed.** Another, stalled client held 40% of a port's buffers. A connection with unread replies had a write shed with `REFUSED`. It read some replies and sent a second write to that key,
which was applied although the refusal had not been sent yet.

**Cause.** Only the shedding itself kept the order, and it ended once no request waited, although the second write was still in the socket. A shed command's keys are dropped to save memory, so `RefusedWrites` never learned them.

**Fix.** `WriteGate` treats a shed command as a refused write to every key. A write that arrived before the last shed reply was sent gets the same refusal, and `RefusedWrites` covers its keys from there.
Rejected on paper: shedding until the socket is empty. That also refuses reads, and might never end on a busy connection.

**Cost.** Such a write is refused even if no shed command had its key.

**Test.** `ReplyBudgetTest.refusesAWriteThatArrivesBeforeTheReplyToAShedOneIsSent`.
