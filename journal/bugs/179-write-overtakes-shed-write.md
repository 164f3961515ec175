# 179. A Redis write can overtake a shed write to the same key

State: open

Found by a model tester of the front ends' fixes, in 3 of 3 runs. Shedding came with the fix of bug 36.

While another, stalled client holds 40% of a port's buffers, a connection with unread replies has a write shed with `REFUSED`. It reads some replies and sends a second write to that key, which is applied although the refusal has not been sent yet.

**Cause, from reading.** `ReadAhead.updateState` ends the shedding once no request waits, although the socket has a backlog, and `WriteGate` never learns a shed write's keys.

No fix was attempted, and it has no test yet. The refusal is reported, and stock clients do not repeat it.
