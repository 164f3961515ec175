# A thousand clients with one request each

`peak` over 1,000 clients, each with one request in flight, once had a read p99 of 1.2 s at 20,000/s, on a
machine where one pipelining client for each site had 23 ms at 40,000/s ([overload](overload.md)). The
guess at the time was a saturated machine.

## Cause

A client pinged all of its connections every 50 ms while it had any call in flight. A client has one connection
for each shard of each node: four in this cluster. When a pause makes all 1,000 clients busy, they want to send
80,000 pings a second, each with its own system calls on both sides. That slows the requests, which keeps the clients
busy, so the state outlasts its cause. At 40 nodes of 8 shards, one slow call would have pinged 320 connections.

## Results

    bin/lineal cluster start --directory D --sites 2 --queue-nodes 1
    bin/lineal bench --directory D --workload workloads/two-sites.toml --records 20000 \
        --warmup 8 --duration 12 --rate 5000 --connections 1000

The generator had a 2 GiB heap and a temporary counter of pings. The machine had a load average of 160 to 186 on 32
cores, which supplied the pauses. The variants alternated. Each cell lists every run.

| Variant | Good operations/s | Read p50, ms | Read p99, ms | Pings in the run, thousands |
| --- | --- | --- | --- | --- |
| Before | 4,793; 2,860; 3,463 | 1,753; 2,687; 2,245 | Over 1% failed, in each run | 315; 218; 269 |
| Ping every 50 ms only where a reply is awaited | 5,000; 5,000; 5,000 | 4.7; 26; 8.1 | 483; 901; 250 | 98; 110; 100 |
| The same, and idle pings every 10 s instead of 1 s | 5,000; 5,000 | 37; 32 | 1,303; 406 | 49; 48 |
| Pipelining clients, before and after | 5,000; 5,000 | 3.8; 5.4 | 72; 79 | 2.9; 2.1 |

At 10,000/s both collapsed, in one run each: 2,105/s before and 4,776/s after.

The same change was made at the same time for large clusters ([scale-out](scale-out.md)), with a count of unanswered attempts
in place of my scan of the calls, and that one is in the code. A second series, at a load average of 94 to 123, does not
separate the variants: the committed one had a p99 of 135 ms and 62 ms, and collapsed in its third run (4,905/s, p50 379 ms),
while the one run of the old code met no long pause and had 16 ms.

Rarer idle pings halved the pings again but showed no gain in this noise. They would also shorten each deadline by
up to 100 ms, since the bound on the server's clock loses 1% of the interval. Not kept.

The cost: a client notices a frozen node 150 to 200 ms after its own first call to that node is stuck, instead of
after any call.

## The generator's threads

A starved machine could still collapse this run, and the generator was the next cause. It chose its thread count for
pipelined requests, one per 180,000/s, but without pipelining a request costs it over 40 us. It now uses one per 10,000/s.

Two sites at 40,000/s over 1,000 connections, on an 8-core virtual machine, alternating:

| Generator threads | Refused, of 480,000 | Read p50, ms | Send delay p99, ms |
| --- | --- | --- | --- |
| 2 | 206,607; 212,548; 194,712 | 2,081; 2,097; 2,081 | 89; 114; 94 |
| 4 | 0; 0; 2,916 | 60; 65; 1,253 | 54; 51; 78 |

That machine is then full too: 4 cores for the servers and 2 for the generator. At 20,000/s it had a read p99 of 5.7 ms,
in one run. The highest rate on a larger machine is not known.

## The CPU of an operation

0.1.0 served 11,000 operations/s per server core over 1,000 connections. The goal was half its CPU, on both sides. **It is missed.**

All runs are `peak.toml` with 50,000 records on an 8-core virtual machine (AMD EPYC), not pinned, with four partitions and two
threads per node. Each site gets 20,000 operations/s over 200 clients, as in a five-site run at 100,000/s. Figures are µs of CPU per
operation; the client's include the generator.

### Where it went

I expected system calls and wake-ups for the connections. But pipelining clients cost the servers the same. Two sites, one run
each, with a profiler attached except in the first row:

| Clients | Storage | Queue | Client | Wake-ups per operation: shards, queue, client |
| --- | --- | --- | --- | --- |
| One request in flight, 0.1.0 | 67 | 44 | 36 | |
| One request in flight | 65 | 40 | 45 | 0.65, 0.61, 0.42 |
| Pipelining | 55 | 47 | 19 | 0.55, 0.65, 0.18 |

A partition had about 600 writes and `LATEST` reads a second. That is below the 1,500 at which the append pause grew, so nearly each
was a log entry, with three sends, three syncs and a push. A read changes threads on neither side. It costs each side one send, one
receive and a share of an `epoll_wait`.

The roofline is those system calls. In the profiles, a send and a receive took 21 µs per operation in the client, and
about 22 µs in a shard, peers and queue included. A send on loopback also runs the receiver's TCP code and wakes it. So half of the
client's 36 µs is below the kernel's share, unless clients share connections. The rest of the client's profile is flat: 9% to
submit, 6% to allocate buffers, 3% to schedule the flush, and 4% for timers.

### Options

| Option | Result | Kept |
| --- | --- | --- |
| The pause follows the time over which an entry's requests arrived | With the next row, on a quiet host: storage 51 and queue 17, in one run. The queue's wake-ups fell from 0.61 to 0.22 per operation. The median at the master rose from 2.6 to 4.9 ms | Yes |
| One timer per timeout instead of one per request; periodic timers that expire together; clock pings that travel with a request; one frame per multi-read | The client's wake-ups fell from 0.42 to 0.32 per operation. No gain in CPU shows in the noise | Yes |
| `storage.batch_interval=500us`, before those | Shard wake-ups 0.38, but storage 64 and client 47 | No |
| `700us`, after those | Storage 55 against 51, and client 44 against 41. I had planned an adaptive interval, and did not build it | No |
| io_uring | Not built: entering the kernel is under a fifth of a send, and the rest would remain | |
| Reusing the last buffer instead of Netty's pool | Not built: at most 6% of each side | |
| One reply for a whole multi-read | Not built: the replies already share a system call, and 1,000 records can be 1 GB | |

The pause is a factor times that spread, and decays with each entry. Requests per entry, in a model with random arrivals and a
commit of 1 ms:

| Factor, decay | 150/s | 300/s | 600/s | 1,000/s |
| --- | --- | --- | --- | --- |
| Only the item count, as before | 1.0 | 1.1 | 1.2 | 1.4 |
| 3, 1/2: the runs above | 1.0 | 1.1 | 1.7 | 8.0 |
| **4, 3/4** | 1.0 | 1.2 | 4.8 | 8.0 |
| 6, 3/4 | 1.0 | 1.4 | 4.8 | 8.0 |

**It has a price for closed loops.** One writer, and four on each partition, keep their rate. But writers that alternate between
partitions look independent: eight of them on two partitions fell from 3,300 to 1,800 writes/s. A shorter
`replication.append_interval` bounds that.

### Against 0.1.0

Alternately. The host stole 3 to 26% of the CPU time, so no run held the limits, and in the two-site runs 0.1.0 had a backlog,
which makes its batches larger.

| | 0.1.0 | Now |
| --- | --- | --- |
| One site: servers | 124, 125, 135 | 100, 95, 93 |
| One site: client | 57, 56, 58 | 58, 59, 57 |
| Two sites: servers | 102, 102, 101 | 82, 88, 89 |
| Two sites: client | 45, 46, 43 | 47, 48, 47 |
| Two sites: read p99, ms | 1,909, 1,737, 504 | 170, 55, 71 |
