# 27. A queued Redis write starts after its client has gone

State: fixed

Found by a model tester of the Redis interface.

## How it showed

A client pipelined 120 reads and one write for a record of another site, gave up after 3 s, and set a newer value on another connection. The abandoned write
overwrote it 9.0 s after it was sent. With no queue quorum, 15 pipelined reads of one key timed out one by one, and delayed a `PING` by 30.2 s.

## Cause

Each command got a new 2 s when it left `KeyedQueue`. Pipelined HTTP requests had the same mistake. Closing a connection cancelled nothing in that queue.

## Fix

A write's timeout counts from its arrival ([bug 25](025-paused-node-applies-abandoned-write.md)), through all steps of a command such as `GETSET`.
A command that is still queued when its connection closes does not start.

A late read harms nothing, and long pipelines of reads worked before. So a read still gets a full timeout at its start, unless a read of its connection
timed out while it was waiting. Then its timeout counts from its arrival, and the reads of a stalled key end together.

The first version broke connect-redis, as a model tester showed. A page with 60 resources sent 60 `GET` and `EXPIRE` for one remote session. The reads took a round trip each, the first `EXPIRE`
expired behind them, and its refusal then failed the waiting reads: 63 of 180 requests got HTTP 500. Now only a read's timeout affects other reads, and consecutive reads of a key that wait
together share one read (`SharedRead`). It starts after all of them have arrived, so each is still linearizable. Running them concurrently could have returned versions out of order. 180 of 180 succeed.

Rejected on paper: a new timeout for as long as replies flow and the connection is open. It would keep long pipelines of writes working, but a multiplexed client
gives up on a command without closing, and a vanished host never closes.

## Cost

A write that cannot start within 2 s is refused, where it used to be late. That hits bulk loads in one pipeline, such as `redis-cli --pipe`, and many pipelined writes to
one key. To lessen it, a connection now runs 1,024 commands at once instead of 128. Reads stay at 128, because their replies can be large.
With two sites on a busy machine, a pipeline of 20,000 inserts ended in 1.8 s without an error. Of 100,000, 23,759 were acknowledged, 691 were unknown, and the rest were refused.

## Why a long pipeline is not served in full

Take two clients that send the same 100,000 writes and read every reply. One waits for all of them. The other, as Lettuce or ioredis with a command timeout does, gives up on the last write after 3 s without closing,
and its user then changes that key through another process. At 5 s the node has the same connection in both cases. It must apply the write in the first and refuse it in the second, so no rule on a connection's progress is safe.
These were considered, and none was built:

- A small receive buffer. The writes would wait at the sender, where the node cannot see their age. That hides the bug.
- A late write on the condition that its key is new, or has the version that it had at the arrival. A later `DEL` of an absent key, such as a logout, changes no version, so the late write would undo it.
- A table at each master of when each key was last named by any write, with or without effect. That is safe, but it costs memory for every write of the whole wait, and needs a new condition in the protocols,
  and rules for failovers and moves. A `LATEST` read after a timeout would also no longer settle a write's outcome.

So the refusals stay, and [an attempt for writes to one key](276-pipeline-to-one-key-is-refused.md) was undone. They are definite, and the refused writes can be sent again.

## Test

`RequestDeadlineTest.refusesWritesThatWaitedBehindOthers` (Redis and HTTP), `refusesAWriteThatWaitedInTheSocket`, `pipelinedReadsTimeOutTogether`, `servesLateReadsIfThePipelineHasNoWriteOrIsABulkLoad` (since [bug 391](391-pipeline-outlasts-client-timeout.md)) and `waitingReadsOfAKeyShareOneReadUpToTheNextWrite`.
On real processes the later write is kept, and the `PING` takes 2.1 s.

Shared reads at first hid a pipelined key from the hot keys, because only replicas counted requests. `DiagnosisTest.hotKeysCoverAllInterfacesAndReachNoLogOrMetric` failed in CI.
The front end now samples the reads that join another.
