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
