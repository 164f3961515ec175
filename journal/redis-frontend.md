# Redis Cluster semantics on per-record masters

The problem: stock clients assume one master for each slot, commands that finish in microseconds, and
retries that are harmless. Here a write may cross the WAN, and a retry can undo a password change.
These choices were made by reasoning from the clients' behaviour; the alternatives were not built
unless a number is given.

## Order under pipelining

| Option | Result |
| --- | --- |
| One command at a time for each connection | Correct, but one forwarded write (60 to 150 ms) stalls every user of a multiplexing client such as Lettuce. HTTP does this, because its clients do not multiplex |
| Rely on the Java client's T4 queue | Orders writes only, so `HSET` followed by `HGET` could miss the write. Without a session it also serializes all connections of the node on a hot key |
| A queue for each key and connection, replies in order | Chosen. Other keys proceed, up to 128 commands |

That still leaves the client's own retry. If the first of two pipelined writes gets `TRYAGAIN` and the
second succeeds, ioredis sends the first again and it wins. So a refusal is repeated for later writes
to the key. For how long? "Until the connection is idle" never ends on a multiplexed connection.
"For what had arrived when the refusal was decided" is too short, because the reply can wait 2 s
behind another command in the same outage. The rule is "for what arrived before the refusal was
sent". A write that is on the wire at that instant is indistinguishable from the retry, so that race
remains, and only `IFVERSION` closes it.

## MOVED

Any node can serve any key, so `MOVED` is only an optimization. It is sent only for a leader that this
node can reach; otherwise the node lists itself in `CLUSTER SLOTS` and holds the command through the
failover. With ioredis, eight writers, a move of their keys and a `SIGKILL` of a leader: 7,592
and 14,984 write-then-read pairs in two runs, no error, no wrong value, slowest pair 460 ms (on a busy
machine). `valkey-benchmark` does not survive a node's return: it learns nodes only at its start, when
the returning node had no slots, and exits at the handover.

Standbys are not listed as replicas. Each node leads some partitions and follows others, and
`CLUSTER NODES` has one role for each node.

## Dead nodes in CLUSTER NODES

The Lettuce failover test timed out once in CI. A dead node was listed with the flag `fail` and no slots,
as Redis does. Lettuce routes a command once, and queues it on that node's connection while it reconnects.
It routes the queue again only when it closes that connection (`ClusterNodeEndpoint.closeAsync`), and it
closes it only when the address has left the topology (`PooledClusterConnectionProvider.isStale`). So a
command that was issued between the crash and the next refresh waited for the node's return.

The test usually passed because its kill takes half a second, and the 1 s refresh tended to fall into that.
My first eight repetitions all passed: printing which nodes ran delayed the write past the refresh. With a
random delay of up to 1 s before the kill, 3 of 8 failed, exactly those in which Lettuce still had the
dead node for the slot when it wrote.

| Option | Result |
| --- | --- |
| Tell users to set a `nodeFilter` that drops failed nodes | Not tried. It leaves the default set-up hanging for a minute at each failover |
| Omit unreachable nodes from `CLUSTER NODES` and `SHARDS` | Chosen. 20 of 20 passed with the same random delay, at a load average of 30 to 130 on 32 cores; in 14 of them the write was queued for the dead node |

With Lettuce 7's default options, the old code timed out in its one run. The new code passed 20 of 20, and the
write after the kill took 103 to 319 ms. That test is in the suite too, because it needs no timing to hit the case.
The cost: Lettuce 6 by default refuses a redirect to a node that it does not know, so it needs two settings. That is from
its source; only version 7 was run.

## SCAN cursors

A position contains a key, and clients parse the cursor as a number. Returning whole slots needs no
state, but a slot has 24,000 records at 400 million, and hash tags make it unbounded. A table of
positions alone fails after a restart. The cursor is therefore both: a random ID into a bounded
table, and the slot, from whose start the scan resumes if the ID is unknown.

## Own decoder and HTTP assembler

An oversized command is skipped and answered instead of closing the connection, since a disconnect
makes clients send their pending writes again. That needs a decoder with a discarding state. Netty's
HTTP aggregator writes its 413 at once, ahead of the responses to earlier pipelined requests, so the
front end assembles requests itself.

The first memory budget counted only bytes received. But 64 KiB of two-byte commands
become 32,000 queued objects, so each request is now charged 256 bytes as well.

## Stock programs

The first check, run by hand once on two sites at a load average of about 170:

| Program | Events | Result |
| --- | --- | --- |
| `redis-cli` 8.8 with `-c` | A move, `SIGKILL` of the leader | Three increments returned 1, 2, 3 |
| ioredis 6.2, default options | A move, `SIGKILL`, the node's return and handover | 4,874 pairs of a write and a read, no error, no wrong value; the slowest took 653 ms |
| `valkey-benchmark` 9.1 with `--cluster` | A move, `SIGSTOP` of a leader until its failover, `SIGCONT` | Ran its 20 s and exited with 0 |

`valkey-benchmark` cannot run through a `SIGKILL` with any server: its read handler calls `exit(1)` when a connection closes.

`StockClientsTest` now runs in CI. It uses the one crash that `valkey-benchmark` can survive: its inserts are ordered
at the other site (M4), and that site's leader is killed. The program ignores error replies in cluster mode, so its exit
code proves little; the test waits until the partition has taken more writes than can be in flight.

My first version moved one key and waited for three more writes to it, and timed out once. The program picks one hash tag
for each pipeline, so at depth 64 it wrote about five keys a second, out of 4,096. The test now moves 100 keys, uses
depth 4, and counts the writes of the whole partition.
