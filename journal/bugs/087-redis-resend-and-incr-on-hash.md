# 87. A Redis client's resend is a second write, and INCR changes a hash

State: partly fixed

The journal had described both.

## INCR on a hash: fixed

`INCR` was an increment of the field `_string`, whatever else the record had, so it added that field to a hash. It now has the condition `IF_NO_OTHER_FIELD`, which the master
evaluates with the increment, and the reply is `WRONGTYPE`. A read before the write would have raced, and cost a round trip. The condition is part of the raised native protocol and peer messages.

Tests: `FrontendClusterTest.stringIncrementChangesNoHash`, and `RedisCompatibilityTest`, which compares with Valkey.

## The resend: open, with no fix possible in the server

Take two histories. In one, a client sends `INCR k`, the connection breaks before the reply arrives, and the client sends it again on a new connection. In the other, the client
gets the reply, the connection breaks, and the application sends its next `INCR k`. The node may have written the reply in both, and receives the same bytes in both. The right
result is 1 in the first and 2 in the second. The protocol has no request ID, and after a crash the resend goes to another node. Redis itself counts twice.
Refusing every repeat for a while would need a client identity that outlives a connection, and would refuse most increments after a reconnect.

What a server can do is not to break connections with applied commands unanswered. These causes are gone: a planned restart ([bug 35](035-restart-cuts-busy-redis-connection.md)) and a large
pipeline ([bug 36](036-large-redis-pipeline-deadlocks.md)). Commands that are still queued at a reset no longer run ([bug 27](027-queued-redis-write-outlives-deadline.md)).
A crash of the node, a failure of the network, and a client that is blocked for over 4 s during a stop remain. `RECORD.SET ... IFVERSION` is safe against both, as is a client whose resends are turned off.

Test, expected to fail: `RedisRetryTest.appliesAResendAfterALostConnectionOnce`.

## A resend with an ID: fixed

A caller of `RECORD.SET` or of the HTTP API can give a write an ID and a deadline, as the Java client does (`WriteDeadline`). The master already recognizes an ID for 11 s, so no format changes. That also closes [bug 25](025-paused-node-applies-abandoned-write.md) and [bug 284](284-end-of-abandoned-pipeline-overwrites.md) for such a caller.

- The deadline is on the wall clock, the only one that a caller shares with all nodes. It may be 5 s ahead, which leaves 6 s for a node whose clock is behind.
- The write's ID is a hash of the identity, the caller's ID, the deadline and the content. So no identity can suppress another's write, and a reused ID loses nothing.
- The HTTP header is not `Idempotency-Key`. Programs that send that today have no deadline, and would be protected for only 11 s without knowing it.

Tests: `WriteDeadlineTest` and `FrontendClusterTest.resendWithAnIdGetsTheFirstResult`.
