# 29. A stock client's retry of TRYAGAIN overwrites its later write

State: partly fixed

The journal had described it, and a model tester showed it with ioredis.

## How it showed

A client set a field to 1, 2, 3, ... on one connection without waiting, across a cut to the master. It repeated each `TRYAGAIN` after 100 ms, as ioredis does. After the cut, the retries
came behind the newest write. In 3 of 5 rounds an older value stayed.

## Cause

`RefusedWrites` covered only the writes that arrived before an error was sent. A write that the application sent during the client's retry delay ran first.

## Fix

A new error, `REFUSED`, means the same as `TRYAGAIN`, but no stock client repeats it. `WriteGate` gives `TRYAGAIN` to a write only if it can keep the retry from reordering anything:

- `PendingRetries` remembers a hash of the command for each of its keys. If a different write to one of them is accepted first, the retry gets `REFUSED`.
- Only one command for each key has a pending retry. With two, a new command that has the words of the first would hide their order. Others get `REFUSED`, also in place of `MOVED`.
- A command that looked like the retry may have been a new one, with the real retry still to come. So an entry stays for 1 s after its `TRYAGAIN`, and for a minute while a retry is missing.
- A write that arrived over 1 s ago gets `REFUSED`: a failover may have happened, and the client may have sent later writes to the successor.
- A connection that is closed for the port's limits gets `REFUSED`. The client resends the unanswered commands at once, and would resend the refused one later.

Rejected on paper: `REFUSED` for every write. It is simpler, but every program that handles `TRYAGAIN` would break, although most wait for each reply and can reorder nothing.

## What remains

A client that changes its connection while a write is outstanding. Suppose it has sent write 2 to the old leader when it learns of the new one, and sends write 3 there.
A redirect of write 2 comes after write 3, and forwarding races with it. The new leader cannot tell that both come from one client. Only failing every write that
reaches a former leader would prevent it, and then each planned handover would fail requests. Order is promised within one connection, and the manual says to wait for the reply.
A client that delays its retry for over a minute is not recognized either.

Nor could the old leader's knowledge help, if it told the new one which commands it had redirected. In one history, a client sends write 2, gets `MOVED` late, and has sent write 3 meanwhile. In another, write 3 comes from a second client.
Both nodes see the same bytes at the same times, because connections to two nodes share no identity. The first history needs write 2 refused, and the second needs it applied, or a handover fails a request.
`RedisRetryTest.redirectedWriteOverwritesNoLaterOneOfItsClient` is expected to fail.

## Cost

Applications see `REFUSED` where a client used to retry, as in a failover that outlasts the timeout. A new command with the words of an overtaken one is refused once, or for up to 1 s.

## Test

`RedisRetryTest`. On real processes, 0 of 5 rounds kept an older value. ioredis with its defaults wrote 30 keys through a cut, half of them with recurring values: each ended at its last acknowledged write, and 137 overtaken retries were refused.

Since 0.3.0 no reply is `TRYAGAIN` ([the design](../redis-resends.md)). `PendingRetries` and its tests are gone; `RedisRetryTest.invitesNoClientToRetry` shows that no such retry is invited.
