# 281. A rolling restart fails commands of node-redis's cluster client

State: open

Found by a model tester of the clients. Nothing was lost or doubled.

**How it shows.** During a rolling restart of two storage nodes, 22 of about 119,000 `INCR`s failed with "Disconnects client", and 3 in another run. Jedis, Lettuce 7, redis-py and ioredis had no error.

**Cause.** When a port has handed over its last slot, `CLUSTER SLOTS` no longer lists it. At its next discovery, node-redis destroys its connection to that port, and fails the commands that still await their replies there.

**Why it is open.** The client closes the connection. One attempt was built and undone, in the commit "Keep a port listed with one slot after its last handover": for 1 s, such a port kept a single slot, which it forwarded.
With 20 writers and six restarts each, 6 of 483,000 increments failed without it, and 1 of 884,000 with it; ioredis had no error either way. So it does not remove the fault.
It also leaves every other client with a slot at a node that is about to exit, unless a command for that slot happens to get a redirect first. These were rejected on paper:

- Listing the port as a replica. node-redis ignores replicas unless it has `useReplicas`.
- Listing it with an empty range of slots. node-redis would keep the connection, but Redis never sends such a range, so any other client may misread it.
- Listing it for a while longer. The client sends it commands for as long as it is listed, so some are in flight whenever that ends.

**Test.** `RedisRetryTest.listsAPortUntilItHasAnsweredItsCommands` is expected to fail.
