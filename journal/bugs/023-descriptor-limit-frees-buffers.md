# 23. At the descriptor limit, a buffer was freed off its shard

State: fixed

Found by a model tester from public reports of other systems.

**Cause.** If `socket()` fails, Netty's `Bootstrap.register` returns a promise whose listeners run on its global executor. `Dialer.connect` passed it on, and `PeerNetwork` then closed a connection there while the shard wrote to it.

**Fix.** `Dialer` returns a promise of the caller's event loop. That covers its other callers too: the Java client, the queue's client and the status page. It costs nothing.

**Test.** `DialerTest.failureToCreateTheSocketIsReportedOnTheEventLoop` failed before. The original case has no write to a released buffer.
