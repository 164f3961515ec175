# Where the main job's CPU and tail latency go

All runs are `bench` on `peak.toml` against the five-site local cluster on a 32-vCPU virtual machine.
"Alternating" means three runs of each commit in turn on a machine that ran nothing else. Every other
figure is one run, at times with a build on four of the CPUs, and shows a direction only.

## The roofline

Per second at the goal of 2.15 million operations/s, from costs measured in isolation:

| Work | Amount | Cost | Cores |
| --- | --- | --- | --- |
| Serve records | 2.4 million, 5.5 GB over loopback | 2.1 us at 64 per system call | 5.0 |
| Apply mutations | 1.5 million | about 1 us | 1.5 |
| Order, forward, export | 150,000 writes, 107,000 `LATEST` reads | about 5 us | 1.3 |
| Checkpoint | 20 million records a minute, 400 MB/s | 5.6 us | 1.9 |
| Generator and client | 2.15 million | 2 to 3 us | 5.4 |
| Queue and its client | 3,300 appends, 10,000 fsyncs | measured below | 4.2 |
| WAN proxy | 450 MB/s | measured | 2.0 |
| **Total** | | | **21** |

The disk takes about 550 MB/s of the 1,000 that it can sync, so CPU is the limit. The table leaves
out what turned out to matter most: waking a thread.

## First runs

At 1 million offered, the first cluster served 680,000 to 770,000 operations/s with 13 server cores,
and 14 CPUs were idle. Wrong guesses, in order:

| Guess | Test | Result |
| --- | --- | --- |
| One shard is saturated | CPU per thread | The busiest was at 46% |
| The collector | ZGC against Serial and Parallel with huge pages, alternating | 948,000 to 977,000 against 912,000 to 1,000,000 good operations/s: no difference. Parallel paused the generator for 3 to 14 ms several times a second. ZGC stays |
| Shards stall on something of their own | A probe of each shard every 15 ms | 0.1% of probes took over 5 ms, mostly without CPU time, at arbitrary stack frames |
| BBR's pacing on loopback | Reno by socket option, alternating, at 1.1 million | Read p99 5.7 to 47 ms against 6.6 to 21 ms, following the host's contention. Dropped |

Two causes were real.

**The client read each socket once per pass** while it sent up to 1,024 requests, so after any stall
it never caught up. `ss` had shown the receive window closed 20% of the time, and that was misread as
scheduling. See `overload.md`.

**The kernel packs runnable threads onto busy vCPUs.** With 30% of the machine idle, shards waited in
run queues 20% of the time and generator threads 30%. Each node is also a scheduling group of its own,
so a generator thread had a tenth of the weight of any thread that landed beside it.

## Changes

| Change | Effect |
| --- | --- |
| Pin each shard and generator thread to a CPU | At 300,000/s: run queue wait 15% to 5% (shards) and 28% to 7% (generator); read p99 11 to 30 ms, then 4.4 ms |
| Keep the cluster's other threads off the generator's CPUs; lower the priority of compiler and checkpoint threads | Generator wait 15 to 20%, then 0 to 3% |
| Keep the generator off the last CPU | That CPU serves the disk's interrupts. The thread on it fell a second behind at 1 million/s; moved, it ran at under 70% |
| Ramp the warm-up | 25 cold JVMs use 15 to 20 cores for 15 s to compile. At the full rate they built a backlog that outlasted the warm-up |
| Pre-touch the heaps and give ZGC a soft limit | Heap growth was 5% of the generator's samples, and stalled it for a second on smaller machines |
| Lend reply buffers in the client | Removes 2 KB of garbage per single read. Not timed by itself |
| History in a byte ring | Its tree nodes were 6% of a shard's samples; gone from the profile |
| Prefetch 16 records per apply | Index and cell lookups were 14% of a shard's samples, then 9%, on differently loaded machines. Not timed by itself |
| Append interval from 4 to 6 or 7 ms | Queue 3.5 to 3.8 cores, then 2.5 to 3.3. Local write p50 4.7 ms, then 6 to 7 ms |

Pinning has a price: a pinned thread cannot leave when something else takes its CPU. A build on the
generator's CPUs made every limit fail. So only a local cluster with CPUs to spare pins by default.

## What limits it now

A wake-up costs 40 to 70 us here, partly as time that the host takes to resume a halted vCPU. The
cluster makes over 100,000 a second almost whatever the rate, which is why 100,000 operations/s cost
10.5 server cores and 1.1 million cost 15. Throughput has room; the 5 ms read p99 fails first. It
follows the host: at 1.1 million/s with 200,000 records it was 5.7 ms in the run in which the vCPUs
waited 3 s for the host, and 47 ms in the one in which they waited 81 s.

## Who delays whom

Guessing from percentiles failed, because the host's load changes them more than any setting. Switching
six scheduling policies in turn every 10 s of one run gave read p99s from 2.6 to 639 ms with no clear
order, except that `SCHED_IDLE` for checkpoint and compiler threads was bad in every round (10 to 152 ms
against 6 to 20). My guess is that a Java thread which cannot run holds up a safepoint.

A trace does not have that problem. `perf record -a -e sched:sched_switch -e sched:sched_waking` for 3 s
at 1 million/s names the thread that held the CPU during each wait:

| Waits over 1 ms | Total | Held by |
| --- | --- | --- |
| Shards | 1,781 ms | WAN proxy 894, nobody (the host waking the vCPU) 355, checkpoint threads 190, collector 86 |
| Generator threads | 890 ms | Its own collector 378, nobody 210 |

The queue's threads made 59,000 of the 170,000 thread switches a second, but run too briefly to delay anyone.

| Change | Method | Effect |
| --- | --- | --- |
| Proxy and generator's collector on three spare CPUs, with the code changes below | Alternating, 1.1 million/s | In the two runs with a quiet host, read p99 6.5 to 4.9 ms, but remote read 27 to 32 ms over the round trip. A remote request needs the proxy to run four times |
| Each relay thread on a CPU of its own | Three runs before, three after | Remote read p99 32 to 36 ms, then 16 to 27; remote write 43 to 50, then 25 to 42 |
| No uncommon traps (`-XX:PerMethodTrapLimit=0`) | Alternating | The first hot-set shift took a branch that the compiler had removed, and the generator ran interpreted: send delay p99 in those 5 s 9 to 26 ms, then 1.2 ms. It costs nodes 4% of CPU, so only the generator has it |

## CPU per operation

To compare costs on a busy machine, half of the nodes of one cluster ran each variant at the same time.
Both halves then see the same host and the same traffic.

| Change | Cores without, with | Kept |
| --- | --- | --- |
| The bookie's I/O thread writes the journal | Three queue nodes: 0.43, 0.32. Alternating, all fifteen: 3.03, 2.47 | Yes |
| Prefetch the records of up to 32 pipelined reads | Shards: 1.40, 1.36. I had expected 10%, the lookups' share of the profile | Yes |
| Serial collector, huge pages, 48 MB young generation | Shards: 5.06, 4.65; but eight pauses of 2.7 ms a second | No |
| Generational Shenandoah, huge pages, compact headers | Shards: 1.15, 1.10; its two polling threads took 0.07 | No |
| The client joins only the frame that spans two reads | Merging was 13% of a saturated generator's samples. No gain showed at 1.1 million/s, where reads are shorter | Yes |

Storage cores did not fall in the alternating runs (11.4 to 11.6 before, 11.6 to 12.6 after). Shards that
wait less for a CPU run more passes with smaller batches, which is the likely reason.

The append interval then went from 6 to 8 ms, because writes were 8 ms inside their limit and reads at theirs.
It delays a closed loop of 13 or more writers per partition by up to 2 ms per write; that was not measured.

At 1 million/s, three runs of 10 minutes then held every limit, but in only 53 or 54 of 60 windows. The
report does not say which limit a window missed, and I had kept only every fourth progress line. The
count is close to that of the checkpoints, which all replicas end at about the same time, every two minutes.
That guess was wrong; [tail-latency.md](tail-latency.md) has the causes, and the yields that they led to.

A lower rate did not help. At 750,000/s (`56f7da7`, 159 s of vCPU wait) 42 of 60 windows passed. In 20 of the first 25
bad 5 s intervals, reads were within their limit while writes took 15 to 136 ms. So commits stall, and the
disk that the journals share with the checkpoints and other tenants is the suspect. I have not excluded the
queue client's change from epoll to NIO, which came between the two commits; in two runs of 20 s at 1 million/s
it had a write p99 of 13 and 14 ms, and 78,800 and 76,800 operations/s per core against the baseline's 72,700 and 70,900.

To try next, by expected gain:

1. Run the queue client on the shard's own event loop. It saves two wake-ups each way per append, and
   1.2 cores. BookKeeper's client always passes responses through a worker thread of its own.
2. Align the appends of a site's partitions in time, so that a queue node syncs once for all four. Since done.
3. Copy replication batches fewer times. A node allocates 350 MB/s at 1 million/s, 60% of it for that.
4. Let one generator thread serve two sites. The busiest of its threads sets the limit near 1.5 million/s.
5. Spread `ANY` reads over standbys, for keys hot enough to fill a shard.

## Time slices, and background threads

With the [fence check](fence-check.md), a read needs a CPU three times: at its shard, at a queue node, and at its shard again. At 600,000 operations/s the median was 1.6 ms, but the p99 was 4 to 6,
and it followed the CPU time of the compilers. The kernel ticks every 4 ms, and a thread that has been picked keeps its CPU until then.

Two runs of `peak.toml` at 600,000/s on an idle machine (Linux 6.18) switched the scheduling of all nodes' threads from outside every 10 s, in three rounds. The figures are the local read p99 in ms.

| Mode | First run (`6776eb91`, 0.8% stolen) | Second run (`4d6262fe`, none stolen) |
| --- | --- | --- |
| Unchanged | 6.0; 4.8; 5.5 | 6.1; 4.0; 3.0 |
| `SCHED_IDLE` for compilers, collectors and file writers | 5.9; 4.6; 6.0 | |
| Slices of 500 us for shards and checks | 5.0; 4.0; 4.2 | |
| Both, with 100 us for checks | 4.6; 3.7; 3.1 | 4.3; 3.4; 3.6 |
| The same without the kernel's autogroups | | 4.5; 3.3; 3.6 |
| The same with 1 ms for the journal's threads | | 4.4; 3.6; 3.0 |
| Background threads on the CPUs of the generator and the proxy | 9.5; 5.0; 6.3 | |
| **Slices, and background threads off other nodes' shards** | | **3.2; 2.9; 2.9** |
| The same with `SCHED_IDLE` | | 3.8; 3.2; 2.7 |
| The same with the journal's threads on three spare CPUs too | | 3.1; 2.9; 2.5 |
| `SCHED_FIFO` for shards and checks, as a bound | 4.0; 3.0; 2.8 | |

The first round of each run is slower, because the compilers were still busy, which favours the later rows. In the chosen row a storage node's HTTP and control threads were confined too; the code leaves them free.

- I expected `SCHED_IDLE` to be the fix. It gained nothing, probably because each node is a session, and autogroups share a CPU equally among sessions whatever their threads' policy. But turning autogroups off gained nothing either, so that is not the whole cause.
- An [earlier trial of short slices](tail-latency.md) showed no difference. Its kernel version was not recorded.
- The journal's threads stay free, because with the proxy they would fill three CPUs at 1,000,000/s.
- Real-time priority needs privileges, and is hardly better. So scheduling alone does not reach 2.5 ms: the median must fall too.
