# The change feed over HTTP, and into a pipe

## Problem

Outside Java the feed was one process that wrote to standard output. A model tester could not divide it, and a piped consumer that exited lost 90 of 100 events,
because the saved position covered what `watch` had written, not what had been processed.

## HTTP

| Option | Why not, or why |
| --- | --- |
| A stream (server-sent events) | Socket buffers hide what the consumer has processed, as the pipe did, and the HTTP port has no streaming response |
| One request for each partition | Every SDK would repeat `ChangeFeed`'s scheduling, and a waiting consumer would hold a connection for each partition |
| `ChangeFeed` itself on a virtual thread | It prefetches up to 16 pages, which a stateless request would discard |
| Consumer groups with stored positions | New replicated state, leases and rights. A consumer that stores its position with its results needs none |
| **One request for a range of partitions** | Chosen. The node pulls one page of each through its Java client, 8 at a time, and starts none after 1 MiB |

Only the last was built. It adds no message and no format: the pull, its routing, `FeedPosition`, `ChangeEvent` and the identity's filter are the Java feed's. What is new is the loop over the partitions.

**Parts need no new position format.** A partition's cursor does not name its partition, so a position that held only a part's cursors could be sent with another part, and silently skip events.
A position therefore always has all partitions, and those of other parts are empty. Empty already meant "start with a snapshot", so that mistake costs a snapshot and loses nothing. It also makes
merging trivial, which is how the number of consumers changes. For the same reason `start=current` is ignored with a position, and fails unless every partition answers.

**Binary data never fails a request.** A read answers 406, which in a feed would stop the consumer at one event for ever. So the event switches to base64.

## Pipes

| Option | Verdict |
| --- | --- |
| Save once the pipe is empty (`FIONREAD`) | `head` reads all 100 events into its buffer, prints 10 and exits |
| Save once the reader has come back for a later byte | Wrong for any reader that reads ahead, and for a pipeline of several stages |
| **Print the position, and let the reader save it** | Chosen. An old script that does not save it repeats events, and is told so on standard error |

The first two were not built. With 100 events, `watch | head -10` followed by a second `watch` delivered all 100 again.

## Timings

On a shared 32-core machine at a load average of about 30, so they are indicative. Two sites, two storage nodes and one queue node each, 4 partitions, no TLS.
A snapshot of records with 10 random fields, 1.15 KB each as JSON; three runs.

| Consumer | 1,000 records | 300,000 records, 347 MB |
| --- | --- | --- |
| HTTP, without parsing the events | 112, 25, 26 ms | 2.0, 2.2, 2.0 s |
| TypeScript, with an object spread for each record | 83, 88, 49 ms | 7.2, 6.7, 5.3 s |
| TypeScript, without it (alternating with the row above) | | 4.9, 4.6, 3.3 s |
| TypeScript with the spread, four parts in four processes | | 2.3 s, one run |
| Python | 47, 53, 37 ms | 7.8, 6.8, 8.8 s |
| `watch --snapshot --until-current`, whose start takes about 2 s | 2.3, 2.2, 2.1 s | 4.5, 4.4, 5.3 s |

The largest response had 2.3 MB. Both SDKs spend more time on parsing and allocating than the node takes to answer. They do not fetch the next batch meanwhile, which could hide those 2 s.

From the start of a write to its event in TypeScript, 200 writes a run: p50 27 to 30 ms and p99 56 to 63 ms, of which the poll interval is up to 50. With 128 partitions at one site, one run: 34 and 76 ms.
There an idle request without a wait took 12 ms (p99 36), and a position had 3,420 characters.

**Wrong guess.** The SDKs first gave every feed request the Java client's 10 s, because a slow pull must be able to finish. When the node that held the request was frozen, the feed had no event in the remaining 14 s of the run.
They now start with 2 s, and take 10 s only after a failure. The gap was then 4.5 s in each of three runs: the wait, the timeout and the margin.

Not measured: a consumer at the main job's write rate, and the idle cost at several hundred partitions.
