# A connection's writes to one key

## The problem

A Redis connection's commands on one key take effect in order. Each write therefore waited for the commit of the one before, and a pipeline of 1,000 `INCR`s outlasted its timeout ([bug 276](bugs/276-pipeline-to-one-key-is-refused.md)).
The leader could already order many writes to a key in one entry. Only the front end could not send them together: a retry, a disk read or a failover can reorder two requests.

## The design

A write names the ID of its predecessor (T6). The leader orders it only if that write is pending or remembered, which it already looks up to recognize retries. The log then commits them in that order, or a prefix of them.

Everything else is one definite refusal, `NOT_ORDERED`: a missing predecessor, a write that would take no version, a command that reads first. `WriteBatch` sends the writes that have waited together as a chain,
and keeps the refused ones for the next round, whose first write has no predecessor. So the worst case is the old behaviour, and no log entry changes. A forwarded write carries its predecessor, and a move carries the remembered IDs, so a chain survives both. A break halves the next round, and a whole round makes it four times as long, so the wasted attempts stay proportional to the writes.
At first a break cut the round to the part that had succeeded. With three sites on one counter, the rounds that timed out then had 8, 32, 128 or 512 writes: growing again took five round trips.

A chain takes at most half of the 2,000 pending writes of a key, so that two pipelines cannot get a third client refused.

I first refused a linked write at any site but its master, because three writes in a row move a record. That overlooked a counter that several sites write: it stays where it is, and the others got one write for each round trip.

## Results

Local clusters on a machine with a load average near 90, so the times are upper bounds. One run each, on the standalone ports.

| Pipeline | Result |
| --- | --- |
| 1,000 `HINCRBY`s of one key, at either node | All, in 0.2 s; 0.2.1 served about 215 |
| The same for a key of a site 150 ms away | All, in 0.6 to 0.7 s |
| 20,000, four runs | All in 1.1 to 1.5 s, three times; 18,408 once, and the rest refused |
| Three sites, five pipelines of 1,000 `INCR`s each on one key, 14 runs | In order and without a duplicate in all. Writes timed out in 4 runs with the first rule for a break, and in 2 with halving, the first two after the nodes' start |
| `redis-cli --pipe` with `:bulk`, a million new keys, half of them inserted 150 ms away | All, in 159 s. That is 1,024 writes for each round trip, so a bulk load now runs 4,096 |

A linked write whose attempt has had no answer, as after a failover, cannot be refused for certain. If its predecessor is then not ordered, it ends as `UNKNOWN` at its timeout.

## Rejected on paper

- Version conditions `v`, `v + 1`, ... in place of IDs. If another client takes `v + 1`, the first write fails and the second commits.
- Answering a linked write that takes no version. It is evaluated on the committed record after a barrier, which can precede its predecessor.
- The chain in the Java client's own queue (T4). A refused write must also stop those behind it, which only the Redis front end promises.
