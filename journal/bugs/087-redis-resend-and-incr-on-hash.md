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

## A resend with an idempotency key: fixed

An HTTP write, `RECORD.SET`, `RECORD.INCRBY` and `RECORD.DEL` take an [idempotency key](../idempotency-keys.md), and every resend gets the first result.
It replaces `Lineal-Write-Id` and the option `ID`, which no release had. Those protected a write for 5 s, and none that might change nothing ([bug 431](431-resend-of-write-without-effect.md)).

Tests: `IdempotencyScenarioTest`, `FrontendClusterTest.resendWithAnIdempotencyKeyGetsTheFirstResult`, and the scenario `idempotency` of `lineal check`.
