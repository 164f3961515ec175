# The CPU cost of a read through Redis and HTTP

The target: `HGETALL` costs at most twice the server CPU of a native read. The first front end sent
every read through the node's embedded Java client, so a read crossed three threads and a loopback
socket. It cost 3.5 to 4.2 times a native read.

## Method

One site, two storage nodes, four partitions; 10,000 cached records of 20 fields (2 KB); uniform keys;
eight closed-loop users with 1 or 32 requests in flight. The figure is the CPU time of all threads of
both storage processes, except the JIT compiler's, divided by the leaders' request counters over 2 s.
It includes about 0.1 cores of idle work. Each variant ran four rounds of native, Redis and HTTP in
turn; the first round is discarded as warm-up. Redis users go to the leader; HTTP users pick a node
at random, so half of their reads take a second hop.

The machine had a load average of 60 to 110 on 32 cores, so the figures are indicative. The first
attempt subtracted a separately measured idle rate and included the JIT; it produced negative costs.

## Results

Microseconds per read, lowest to highest of three rounds. Each row adds one change.

| Variant | Native, 1 | `HGETALL`, 1 | HTTP, 1 | Native, 32 | `HGETALL`, 32 |
| --- | --- | --- | --- | --- | --- |
| Through the embedded client | 29-30 | 106-125 | 120-148 | 8.0-11.9 | 17.3-18.9 |
| Ask the node's replica directly (`LocalRead`) | 29-30 | 63-69 | 123-140 | 7.5-10.5 | 12.8-14.5 |
| Encode replies in an array, not a `ByteBuf` | 27-41 | 57-60 | 115-127 | 8.1-9.0 | 10.9-11.7 |
| Connections on the replicas' threads | 28-30 | 39-43 | 98-108 | 8.0-9.3 | 8.2-9.2 |
| As committed: only Redis on those threads (two sites, two rounds) | 30-32 | 41-43 | 135-139 | 9.4-10.0 | 8.4-8.9 |

- The direct path was expected to be enough. It was not: without pipelining, waking the replica's
  thread and then the connection's thread costs as much as the whole native read.
- On the replicas' threads, half of the reads need no hand-off at all with two threads. `HGETALL` then
  costs 1.3 to 1.5 times a native read. With more threads that share falls, and the cost should
  approach the third row's.
- The direct path made no measurable difference to HTTP in this setup.
- The fourth row had HTTP on the replicas' threads too, which saved about 15%. That was not kept: a
  multi-get can render 16 MiB of JSON, which would delay heartbeats. HTTP stays at about four times a
  native read.
- The native driver used one I/O thread and reached only 40,000 to 55,000 reads/s at depth 32,
  against 250,000 for Redis. Its batches were smaller and its share of idle work larger, so the
  depth-32 native column is too high to claim parity. It shows only the gain from row to row.

`LATEST` reads and all writes still go through the client: they wait for a log commit anyway.

## One driver for all three

`ReadCostBenchmark` replaces the drivers above: the same blocking sockets send prepared bytes in each protocol, to one
node with two threads. It divides the process's whole CPU time, JIT included, by the replies. Three rounds after two
of warm-up, at a load average of 120 to 190:

| Depth | Native | `HGETALL` | Ratio | HTTP | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 30.5, 32.8, 36.5 | 63.1, 68.3, 59.5 | 2.1, 2.1, 1.6 | 107, 108, 97 | 3.5, 3.3, 2.7 |
| 32 | 2.8, 2.8, 2.4 | 11.5, 9.9, 9.6 | 4.1, 3.5, 4.0 | 101, 84, 88 | 36, 30, 37 |

So the target of twice a native read is borderline without pipelining, and missed with it: the earlier native figure
at depth 32 was three times too high. Before the profile below, and by the code, a native read copies the stored bytes once on the
replica's thread, while `HGETALL` changes threads for half of the keys, encodes 40 strings, and passes through several
futures and a timer. HTTP gains little from pipelining, because it runs one request at a time.

## Profile of pipelined `HGETALL`

The target is still missed at depth 32, and no change below was kept. A second run of the unchanged code, at a load
average of 50 to 80, shows how much the figures depend on the machine's other work:

| Depth | Native | `HGETALL` | Ratio | HTTP |
| --- | --- | --- | --- | --- |
| 1 | 24.8, 38.4, 29.1 | 23.1, 44.2, 37.7 | 0.9, 1.2, 1.3 | 44, 56, 69 |
| 32 | 1.5, 1.5, 1.5 | 6.2, 5.0, 4.2 | 4.1, 3.3, 2.8 | 106, 56, 49 |

async-profiler took 3,940 samples of the replicas' threads at depth 32, just after rounds of 5.3 µs for `HGETALL` and
1.6 µs for a native read. The profile is flat:

| Part | Share |
| --- | --- |
| System calls, mostly `writev` | 30% (67% of a native read) |
| Encoding the fields | 14% |
| The replica's lookup and copy | about 10% |
| The latency timer | 5%, and 3% in clock reads |
| Netty's write path, with its copy to a direct buffer | 5% |
| Decoding | 3% |
| The rest: futures, task queues, the key queue, the memory budget | about a third, in pieces of 3% or less |

No read goes through the embedded client, and Netty's Redis codec is not used. The system calls alone cost as much as
a whole native read, so a ratio of 2 leaves 1.6 µs for work that takes 3.7 µs.

### Options

The driver is the benchmark's, with rounds of 1.5 s and no HTTP. Variants in one table ran at the same time, in separate
clusters, at a load average of 20 to 35. Each cell is three rounds of `HGETALL` in µs; native reads cost 2.3 to 3.2 µs,
and 2.2 in one round.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Unchanged | 12.8, 10.9, 15.2 | 8.1, 12.3, 9.2 | 10.1, 11.6, 9.7 |
| A: encode in a reused array, then copy to a direct buffer | 12.1, 9.4, 14.3 | | |
| B: A, with length headers from a table | 12.0, 9.6, 10.8 | | |
| C: B, flushing only when no request is running (unsafe: it delays replies behind a slow write) | 11.7, 9.1, 10.5 | 8.8, 8.6, 8.3 | 8.9, 9.4, 7.3 |
| D: C, encoding on the replica's thread | | 8.3, 8.4, 10.1 | |
| D without the timer, the result budget and the record's copy (incorrect; a bound only) | | 7.3, 7.2, 7.9 | |
| E: C, running all futures on the connection's thread | | | 9.3, 9.7, 7.3 |
| E without the timer and the result budget | | | 8.8, 9.6, 7.2 |

Run 1 suggested 17% for B, so B was finished and tested. Longer comparisons did not confirm it:

| Nine rounds each, mean (range) | Unchanged | A | B |
| --- | --- | --- | --- |
| Alternately, three runs | 8.2 (6.3-10.4) | 8.3 (6.2-11.0) | 8.0 (6.6-9.3) |
| At the same time, three runs | 9.8 (6.8-12.6) | | 9.6 (6.1-12.9) |

3% is within the noise, so B was reverted. It is the commit "Encode Redis replies in a reused array, with precomputed
headers". With it, the encoder's share stayed at 13 to 18%. My guess that allocation and division made it slow was wrong.
D and E tested the guess that the threads contend for the futures, the timer and the budget; they gained nothing over C.

### The hand-off is the largest cost

The unchanged code with the benchmark's `SHARD_COUNT` at 1, so that no read changes threads, against 2. Nine rounds
each, at the same time, at a load average of 70 to 80:

| Threads | Native | `HGETALL` | Median ratio (range) |
| --- | --- | --- | --- |
| 2 | 2.1-3.4 | 9.2-10.0 | 3.7 (2.7-4.6) |
| 1 | 2.3-4.4 | 5.2-8.4 | 2.0 (1.6-3.1) |

The hand-off has no frame of its own in the profile. It probably appears as cache misses wherever a request or a record
is first touched on the other core; hardware counters were not read.

The remaining option is to avoid it as the native client does: one Redis port for each thread, each listed in
`CLUSTER SLOTS` as a master of its own. That changes the configuration's ports and what clients see as a node, and it
was not built at first. By the last table it would bring the ratio to about 2, not safely below.

## One port for each thread

It was built next. These runs had an 8-core virtual machine to themselves, but its host was shared: a native read at
depth 32 cost from 1.5 to 6 µs at different times, so only ratios within a round are comparable.

| Choice | Reason |
| --- | --- |
| A count in each node's configuration, not `storage.threads` itself | The count is in the placement, so during a rolling change of the threads no node advertises a port that another does not have yet |
| The default is one port | A port that opens by itself is blocked by the operator's firewall, and clients are then redirected to it. Local clusters and the example configuration set the count |
| No `MOVED` between the ports of a node | Cluster clients find the right port in the topology anyway, and a client without redirects keeps working |
| Batch the hand-offs instead, on one port | Not built. It does nothing for a client without pipelining, and a batch splits into as many pieces as there are threads |

Each row adds to the one before it, unless it is marked. The ratio is `HGETALL` over native at depth 32.

| Change | Ratio, by round | Rounds |
| --- | --- | --- |
| Before | 1.9-3.3 | 3 |
| A port for each thread | 1.9-3.0 | 3 |
| Encode in a reused array, then one pooled direct buffer | 1.9-2.7 | 21 |
| Alone, not kept: copy the replies into 32 KiB chunks before the socket | 2.1-2.5 | 12 |
| One capacity check for each string | 1.3-1.7, while the host was slow | 6 |
| Keep finished reads out of the key queue's map; one write promise for each batch | 1.6-2.2 | 12 |
| Count a read that is answered at once, instead of timing it | 1.8-2.1 | 6 |
| Instead of that, not kept: encode straight into shared chunks | 1.8-2.4 | 6 |
| Instead of that, not kept: encode from the replica's own array (a bound; unsafe as written) | 1.5-2.1 | 6 |

A slow host lowers the ratio, because it inflates the system calls that both protocols make. No single
step is clear of the noise, only their sum; the profile was the guide. It gave the timer 6 to 7%, and its clock reads 2% more.

I guessed that `writev` was slow for 32 small buffers. It was not: with chunks it cost 1.2 times a native read's, as without.

The old and the final code, alternately, three runs of three rounds each. Median and range:

| Depth | Code | Native, µs | `HGETALL`, µs | Ratio | HTTP, µs |
| --- | --- | --- | --- | --- | --- |
| 1 | Old | 24.5 (19-26) | 34 (30-40) | 1.5 (1.3-1.6) | 68 (47-90) |
| 1 | New | 26 (21-30) | 29 (23-31) | 1.0 (1.0-1.4) | 69 (60-133) |
| 32 | Old | 2.1 (1.5-2.5) | 7.1 (5.2-7.8) | 3.4 (2.5-4.2) | 60 (51-78) |
| 32 | New | 2.2 (1.7-3.0) | 4.7 (2.9-5.3) | 2.1 (1.6-2.6) | 64 (48-103) |

So the target is met without pipelining, and missed by about 5% with it. What remains is two more copies of the record than a
native read makes, 40 string headers, and a Netty write for each reply.

## HTTP on the replicas' threads, and writes without a socket

The targets: with one request in flight, an HTTP read costs at most 1.5 times `HGETALL`, and writes skip the loopback client. One node
with two threads on an 8-core virtual machine (AMD EPYC), and eight blocking sockets, as in `ReadCostBenchmark`. Figures are µs of
the node's CPU per request.

The roofline is `HGETALL`, of which 79% is system calls. Half of that is waking the client's CPU, so I left the Redis code alone.
An HTTP read added two wake-ups, about 23 µs, and 13 µs of JSON. One run each, on a quiet host:

| Variant | `HGETALL` | HTTP |
| --- | --- | --- |
| Before | 28, 25 | 69, 70 |
| Plain ASCII is copied into JSON without decoding it | 29 | 63 |
| And all HTTP connections on the replicas' threads | 28, 28 | 42, 43 |

With the last row, a stalled shard would block health probes and `/metrics`. So a connection starts on an HTTP thread, and moves after 16
consecutive record requests. Bodies and records over 16 KiB, multi-gets and scans still run on its first thread. Their responses are
copied and encrypted on the shard, as large Redis replies are; that delay was not measured. With more threads, fewer reads find their
replica on the connection's thread, so the ratio will be higher.

| Option for writes and `LATEST` reads | Verdict |
| --- | --- |
| Retries in the front end | A second copy of T1 to T3 |
| A queue in place of the client's socket | Saves the system calls, but none of the four hand-offs |
| A client on each shard | Connections grow with the square of the threads |
| The first attempt goes to the local leader, and the client adopts the call if that does not end it | Chosen. The adoption is part of the client's health check and of each change of leader, so a request sets no timer |

Alternately, three runs each, on a busy host. The first "before" run was the most disturbed.

| | Before | After |
| --- | --- | --- |
| `HGETALL` | 37, 32, 31 | 28, 31, 30 |
| HTTP `GET` | 127, 90, 84 | 45, 52, 52 |
| Their ratio | 3.4, 2.8, 2.7 | 1.6, 1.7, 1.7 |
| `HGETALL` at `LATEST` | 475, 298, 236 | 162, 162, 192 |
| `HSET` | 309, 188, 183 | 133, 115, 114 |
| `HSET`, one connection | 695, 482, 394 | 191, 178, 190 |
| HTTP `PATCH` | 380, 269, 255 | 227, 207, 214 |

So the ratio is 1.5 on a quiet host, and misses the target on a busy one. The `PATCH` runs also had
[longer append pauses](many-connections.md#options), and about half the rate.

## One buffer for an HTTP response, and Valkey

In a profile of HTTP reads, system calls had 60%, JSON 9%, and the header map, Netty's encoder and its two writes about 8%. So `ResponseWriter` now encodes
a response into one buffer, and `PlainRecordWriter` writes a record without Jackson if no byte needs an escape. In the next profile they had 2.6% and 4.9%;
they were not timed apart.

The set-up above, with the old node, the new node and `valkey-server` running side by side, and one driver that gave each 3 s in turn. Median and range
of ten rounds, in three starts of the servers, in µs:

| | Before | After | Valkey, one thread |
| --- | --- | --- | --- |
| `HGETALL` | 23.1 (19.8 to 25.7) | 24.0 (20.9 to 25.9) | 24.9 (20.6 to 29.6) |
| HTTP `GET` | 39.1 (35.6 to 46.4) | 35.2 (29.2 to 43.2) | |
| Their ratio | 1.72 (1.42 to 1.94) | 1.48 (1.31 to 1.69) | |

Both targets are met at the median, and neither safely: the ratio exceeded 1.5 in four rounds, and Valkey was cheaper in five. With `io-threads 2`, Valkey
cost 44 to 49 µs. Records with other than plain ASCII gain only the first change.

Most of the remaining difference is the change of thread, which an HTTP client cannot avoid. `HGETALL` on a port that was chosen without regard to the key cost 26 to 36 µs in five rounds.

## The default Redis read

With a fence check in place of a commit, an unpipelined default read was bound by the front end. One site, two storage nodes with two threads each, and `valkey-benchmark --cluster` with 1,024 connections on 2 KB hashes.
Everything shared eight CPUs of a busy machine, and async-profiler was running. One run each; shares are of the storage nodes' CPU time.

| | Before | After |
| --- | --- | --- |
| µs for a read: user; system | 20.4; 8.6 | 13.2; 7.7 |
| Starting the command, up to the replica | 13% | 8% |
| Allocating lambdas and other method handles' objects | 10% | 3% |
| The `send` system call | 22% | 28% |

Two changes were made together, and were not timed apart. By the profile, each is about half of the gain:

- `LocalRead` passes a `LATEST` read to the local leader itself, for up to 500 ms. The node's client added a call, its limiter, a task and a second copy of the record.
- A command is one object, which is its own callback and its own entry in `KeyedQueue`. It had been a dozen futures and lambdas, and without speculation the JVM allocates a capturing lambda through a call into the VM.
  A reply now changes threads before anything else, so a connection's state needs no lock.

What remains is flat. The kernel takes 37%, nearly all for one `recv` and one `send`, which includes the loopback delivery; Valkey pays the same. Then come the encoder with 5%, the fence checks with 5%, clock reads with 3%, and Netty's buffers and promises.

On an idle 32-core machine, one run each, with the fence check and all other changes of that time:

| | 0.2.1 | After | Goal |
| --- | --- | --- | --- |
| Reads/s, 48 connections | 6,420 | 38,644 | 40,000, or 0.8 times Valkey's 62,114 |
| Reads/s for each core, 1,024 connections | 30,465 | 39,604 | Twice as many |
| Writes/s, 48 connections | 6,443 | 31,641 | Three times as many |

Both read goals were missed. The first was bound by the longest pause between two fence checks: 48 connections in 1.2 ms are 40,000 reads/s. That pause has since been deleted.
The second needs 16 µs for a read, with the queue nodes' share, which is what Valkey takes at its 62,000 reads/s on one thread, with no fence check.

Reading plaintext connections through `ThreadReceiveBuffer`, with a copy into an array, was built and not kept. The profile promised 4%. Three alternating runs on the busy machine gave 30,600, 45,400 and 43,700 reads/s for each core without it,
and 44,300, 47,500 and 64,100 with it: each pair favours it, but the noise is ten times the expected gain. Not tried: `io_uring` to batch the system calls, and encoding a reply straight from the cache into the socket.

## The default HTTP read

The goals were 30,000 reads/s from 48 unpipelined connections, and twice 0.2.1's rate per core at saturation. One site, two storage nodes with two threads each, `wrk` on both nodes, and 2 KB records.

On an idle 32-core machine, the fence check, the changes for Redis and the first step below gave these, in one run of each build. Cores are those of the storage and queue nodes.

| Connections | 0.2.1 | Then |
| --- | --- | --- |
| 48 | 6,543/s | 35,416/s |
| 1,024 | 21,578/s per core | 28,811/s per core |

On a busy machine, one build took from 35 to 65 us a read, depending on the other load. So the steps were compared by profiles, as all samples of the serving threads over those of the response's `send`, which no step changes. One profile each:

| Step | Ratio |
| --- | --- |
| With the fence check | 6.2 |
| The changes for Redis, and fewer objects: one stage in place of four, constant header lines, no stream for the token, no parsing of an unchanged `Host` | 5.2 |
| Each shard reads from other nodes through a client of its own. Half of the reads had changed threads twice for that | 4.9 |

A response is now also written as soon as it is encoded. With 256 connections on a thread, its buffer had left the CPU's cache before. That was not timed by itself.

Twice the rate needs a ratio near 3.5. The kernel takes about a third, and the rest is flat: 7% each for the JSON and the dispatch, 5% for Netty's decoder, and 6% for the pipeline's bookkeeping, all with cold caches.
The next design would be a handler for plain `GET`s that parses the bytes itself and renders from the cache into the socket's buffer. It was not built, because it is a second copy of the rules for origins, identities, tokens and budgets.

## What an unpipelined default read costs in 0.3.0

Shares of the storage nodes' CPU time, from one async-profiler run each on a busy machine. One site with two nodes of two threads, and 2 KB records. In the first column, 40% of the keys were absent.

| | Redis, 48 connections | Redis, 1,024 | HTTP, 48 |
| --- | --- | --- | --- |
| Sending the fence checks | 26% | 8% | 9% |
| Sending replies, and for HTTP the reads that the other node leads | 20% | 22% | 28% |
| `recv` and `epoll_wait` | 15% | 11% | 12% |
| The costliest Java method by itself | 1.3% | 1.4% | 1.2% |

So the largest costs are system calls, and nothing was changed. With 48 connections, a shard's 12 share each round of two messages. A [pause](fence-check.md#cost) made rounds larger, and lowered the rate.
At saturation, removing all fence checks would still leave the goal of twice 0.2.1's rate per core far away.

## Two runs that disagree

The manual has the last run. The one before it, of an earlier build of 0.3.0 on another idle 32-core machine, had one round for each figure:

| | Earlier: Redis | HTTP | Last, medians: Redis | HTTP |
| --- | --- | --- | --- | --- |
| Reads/s, 48 connections | 51,100 | 39,500 | 50,000 | 38,900 |
| The same from Valkey | 64,700 | | 37,100 | |
| Reads/s, 1,024 connections | 166,000 | 137,000 | 128,000 | 89,400 |
| The same for each core | 41,000 | 32,200 | 37,400 | 21,200 |
| Writes/s, 48 connections | 32,700 | 26,600 | 19,300 | 16,900 |

Valkey fell by as much as the writes did, which suggests a slower host; the last run had 1.4% stolen, and a new script. A regression is not excluded, because the two builds never ran on one machine.
0.2.1 should have run beside the last one, but the load program did not compile against it.
