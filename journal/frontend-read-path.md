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
at depth 32 was three times too high. No profile was taken. By the code, a native read copies the stored bytes once on the
replica's thread, while `HGETALL` changes threads for half of the keys, encodes 40 strings, and passes through several
futures and a timer. HTTP gains little from pipelining, because it runs one request at a time.
