# 273. Commands with thousands of keys got those of other connections refused

State: fixed

Found by a model tester of the clients; it was the rest of [bug 217](217-one-connection-takes-all-buffers.md). The refusals were definite, and no answer was wrong.

**How it showed.** One connection pipelined 20 `EXISTS` of 32,768 keys, and 15 of them were refused. Beside four connections with five each, 17 of 32 single-key commands of another connection were refused.

**Cause.** Each key is a request of the node's client, which allows 65,536 in flight for all connections. A connection's window counted commands, not keys.
`KeyedQueue` also made a future for each key that had a predecessor, and no budget covered those.

**Fix.**

- A connection starts no command while its multi-key commands have 8,192 keys.
- `LargeCommandLimit` admits commands of over 1,024 keys up to 49,152 keys on a node, queued ones included. It refuses a further one whole, so that a `DEL` has a definite outcome.
- `KeyedQueue` waits for each distinct predecessor once. Its map has an entry for each running key, which the two limits now bound.

Rejected on paper: running one command's keys in batches. Remote keys take a round trip for each batch, and 32,768 must end within 2 s ([bug 172](172-connect-redis-cannot-clear.md)).
And letting large commands wait for each other, since they would then start with their timeouts nearly over.

**What remains.** Many connections together can still exceed the node's limits with smaller commands. That is overload, and is refused as such.

**Cost.** Two concurrent commands of 32,768 keys no longer run together. Pipelined `MGET`s of remote keys read at most about 8,192 keys in a round trip.

**Test.** `LargeCommandTest`. On real processes, all 20 `EXISTS` were served, and no command of the other connection was refused beside one or four such connections.
