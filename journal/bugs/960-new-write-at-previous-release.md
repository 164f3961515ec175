# 960. A write with an alias or an idempotency key timed out at a node of 0.2.1

State: fixed

Found by a model tester, with the Java client of 0.3.0 and real nodes of 0.2.1. No release had it.

**How it showed.** The node closed the connection, and logged `operation is 36; expected 0 to 6`. The client reconnected and sent the write again until its timeout, and then reported an unknown outcome.
Each round also interrupted the connection's other calls. Nothing was applied.

**Cause.** The new parts of a write are flags of its operation, so that 0.2.1 cannot apply it without them. But that release answers an unknown operation by ending the connection, and the handshakes of both releases are equal.

**Fix.** On that error the client refuses the connection's attempts that have such a flag, with `NOT_FINALIZED`, as an upgraded node does. The node cannot have decoded any of them.
A status request before each connection's first such write was rejected: it would delay the writes to a finalized cluster too.

**Cost.** Each such write still closes its connection once, and the client repeats the other calls.

**Test.** `WriteRetryTest.writesThatThePreviousReleaseCannotDecodeAreRefusedAndOthersRetried`.
