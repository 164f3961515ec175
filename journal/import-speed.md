# Import speed

## Problem

`import` should load 50,000 records/s of 2 KB, and did not, although `bench` loads that many into the
same cluster. So the limit was in the importer. A flight recording of 400,000 JSON rows had 855 of 1,004
samples on the thread that parses, and the process spent 15.8 s in the kernel against 19.5 s in Java.

**All figures are from a shared machine with a load average of 60 to 150 on 32 cores.** CPU times are
comparable with each other; rates are lower bounds.

## What was tried

CPU time of reading and encoding one row of 16 fields, without a cluster; three runs each.

| Change | us per row | Bytes allocated |
| --- | --- | --- |
| Before, with ZGC and a 12 GB heap | 15.3, 16.0, 17.4 | 26,000 |
| Only the serial collector, with a young generation of 384 MB | 10.0, 10.1, 10.7 | 23,800 |
| Only the cheaper validation | 10.2, 12.2, 10.1 | 14,100 |
| Both | 8.9, 10.0, 8.4 | 12,600 |

- **The collector.** ZGC let the heap grow by 1.2 GB between collections, and each new page is a page
  fault. A small young generation is reused. A pause costs an import nothing but time.
- **Validation.** A line went through a `CharsetDecoder` to reject malformed UTF-8, and every value was
  encoded, decoded and compared to reject unpaired surrogates. Now the full checks run only for a line
  with U+FFFD or a value with a surrogate.

CSV takes 12.3 us per row (one run). The whole command, alternately, into one warm storage node:

| 400,000 rows | Wall time with start-up, s | User, s | Kernel, s |
| --- | --- | --- | --- |
| Before | 14.4, 13.8, 14.2 | 15.2, 14.2, 15.7 | 7.4, 6.7, 9.2 |
| After | 10.8, 10.8, 13.7 | 12.4, 12.9, 12.5 | 3.0, 3.6, 3.2 |

Once compiled, after about five seconds, those three imports ran at 67,000, 66,000 and 53,000 rows/s.

## Not done

- **Parsing on several threads.** One thread now parses over 100,000 rows/s. More would need ordered
  hand-offs for line numbers and resumption.
- **Connecting to every site**, as `bench` does, to send each insert to the site that orders it (M4).
  In a local cluster that skips the WAN proxy, but a real import crosses the WAN either way.
- **A larger window**, at first. 16,384 rows cover 100,000 rows/s at 150 ms. On the overloaded machine, replies
  took over 700 ms, after which a site forwards a write again: up to 22% more forwards than rows. It was
  doubled later; see below.

## Delimiters

A CSV file with semicolons or tabs was refused, with a hint to `--delimiter`. Spreadsheets save those
routinely, so the reader now takes the delimiter with which the header has the key column. A space after
each delimiter is still refused, because the spaces could be data.

## Five sites

On that machine, 400,000 rows into five sites took 37 s before and 25 s after, one run each, with the
cluster starved of CPU in both. An export of them, imported into a new cluster and exported at another
site, had the same SHA-256.

With nothing else running, a million rows into five new sites took 41 s: 25,000 rows/s while the JVMs were
cold and 35,000 after. `bench` loaded 39,000 a second that hour, so the cluster sets the limit, not the
importer. The goal of 50,000 is met at one site and missed at five.

## What limits five sites

No quiet 32-core machine was available for this part, so the limits were separated on an 8-core machine: two sites 150 ms
apart, with one queue node each. The importer printed its rate, the share of time that it waited for its window, and each
partition's latency. One run for each row; rates are those of the last 8 s.

| Partitions | Window, rows | Other change | Rows/s | Remote insert, mean | Idle CPU |
| --- | --- | --- | --- | --- | --- |
| 2 | 8,192 | | 34,000-37,000 | 190 ms | 31% |
| 2 | 15,000 | | 33,000-35,000 | 270-300 ms | 32% |
| 2 | 15,000 | Imports' share of the log's pipeline 4 MiB, not 1 | 30,000-36,000 | 280-330 ms | 34% |
| 2 | 15,000 | Stream window 16 MiB, not 8 | 38,000-44,000 | 310-350 ms | 12% |
| 4 | 16,384 | | 30,000-38,000 | 310-430 ms | 7% |
| 4 | 40,000 | Stream window 32 MiB | 36,000-48,000 | 480-760 ms | 8% |

- **A stream carries about 17,500 inserts/s**: 8 MiB for each round trip and status tick. Four partitions therefore allow
  70,000/s, so this is not what stopped five sites at 35,000, and the window stays. More partitions raise it.
- **The imports' share of the pipeline**, my first suspect, is no limit.
- **The importer's window is one once the cluster is short of CPU.** Rows leave it in order, so the rate is its size over
  the slowest insert's latency. 16,384 rows give 70,000/s on an unsaturated cluster, and 35,000/s at 450 ms.
- **A new cluster is short of CPU.** In a five-site run at a load average of 60 to 80, C2 had 52% of a storage node's
  samples about 20 s into the import, and the replicas' threads 32%. No method of the write path had over 4% by itself. The WAN proxy
  used 0.3 to 0.45 cores at 15,000 to 20,000 rows/s, of the two that it has. A local cluster that pins its threads also keeps
  9 of 32 CPUs for a load generator, which an import does not have.
- **The 2 s timeout made it worse.** With four partitions, the cold cluster caused 14,000 to 86,000 retries in a million
  rows. With a window of 40,000, up to 6,869 rows were then reported as skipped, although the import itself had written
  them. With 10 s, the runs with two partitions skipped none.

So the window is now 32,768 rows or 60 MiB, and `import` defaults to the longest timeout. The explanation of the five-site
figure is an inference from these runs; the later runs are below.

At `dd1199a`, 1.5 million records into five new sites on the 32-core machine took 80 s, and the last 10 s ran at 28,000 records/s.
The host took 6 to 11% of the CPUs and 30% were idle, with the default pinning. The earlier run at five sites reached 35,000/s, so
the larger window has shown no gain there.

## Towards 80,000 records/s

900,000 JSON rows of 2 KB on an 8-core virtual machine (AMD EPYC), with four partitions and the log-structured store.

Three sites with two nodes each loaded 32,000 rows/s and filled the machine. The CPU per row, in one profiled run:

| Threads | µs | Of which |
| --- | --- | --- |
| Shards, for six copies | 90 | Applying 25 to 32%, LZ4 10 to 12%, `Router.tick` over the waiting writes 7% at the importing site |
| `store-prefault` | 46 | The first touch of the cache's memory, which is slow in a virtual machine |
| JIT compilers | 35 | |
| The importer | 21 | 13 on the thread that parses |
| Queue nodes, one per site | 12 | |

At that cost, five sites need 12 cores of shards and 6 of first touches for 80,000 rows/s, which 32 cores have. Two single
resources were below the goal:

| Limit | Rows/s | Change |
| --- | --- | --- |
| The thread that parses | 65,000 | JSON Lines are parsed on the common pool, up to 768 KiB ahead. CSV is not |
| A stream's 8 MiB per round trip and status | 70,000, by the earlier measurement | 12 MiB. A 2 GiB heap allows 10.6 at five sites |

The profile of the parser is flat: 51% in `JsonRows`, 22% encoding fields and 16% splitting lines. A profiler that was attached late
had blamed `TreeMap.put` and the check for surrogates, which are 9% and 2%.

Two sites 150 ms apart, one node each, imports by reference. Rows/s in the last 6 s, and the CPU time of the parsing thread:

| | Before | 12 MiB only | Both |
| --- | --- | --- | --- |
| Quiet host, one run each | 65,900; 14.5 s | 65,400; 14.5 s | 85,300; 6.9 s |
| Busy host, alternately | 50,900, 61,100, 55,200; 15 to 16 s | | 62,500, 55,800, 56,600; 12.5 s |

So the gain shows only in the quiet run, and five sites were not run. By value, their 15 queue nodes would write about 1.3 GB/s,
which is more than one shared disk syncs.

### A profile by role

Three sites with two storage nodes and three queue nodes each, imports by reference, on the same kind of machine. It was full at about 22,000 rows/s.
One profiled run, 12 to 18 s after the start, on a busy host:

| Threads | µs per row | Of which |
| --- | --- | --- |
| Shards of the importing site, two copies | about 49 | Applying 23%, appending 16%, routing 16% |
| Shards of each other site | about 28 | Applying 28%, copying arrays 16%, sockets 18%, appending 11% |
| JIT compilers of all nodes | 71 | Over half in the queue nodes |
| I/O threads of nine queue nodes | 49 | |
| `store-prefault` | 36 | |
| The importer | 34 | Main thread 11, client 9, parsing 5, compiler 5, collector 4 |

The importing site costs more because it also receives and forwards every row, and logs each record that moves to it in full (B3). Its four
shard threads allow about 80,000 rows/s at that cost, so I expect them to be the limit on 32 cores. No method has over 11% of a shard. The one
plain waste, 6% for routing every waiting write at each tick, had meanwhile been removed with the calls' schedule. **Nothing else was changed,
and 80,000 rows/s at five sites is not shown.**

Two sites with one node each then took 26, 22 and 25 s for the 900,000 rows, and at most 70,000 in a second. I tried to test the byte limits of five
sites with 16 KB rows, which need less CPU per byte, but the machine was full at about 100 MB/s, below the goal's 170.

## A window that follows the latency

Five sites on one 8-core virtual machine (AMD EPYC), default settings, a new cluster for each run, and 400,000 rows of 2 KB. **The import did not finish**, and neither did that of 0.1.0:
it stopped with "the storage node is overloaded". At 8,000 rows/s, a full window is a queue of 4 s. The nodes refuse writes long before that, and a row's seven attempts ended after 3 s.
Leaders were also replaced, [as under any such queue](speed-measurements.md#overload-replaces-leaders), and the retried rows were then reported as skipped.

| Variant | Runs | Result | Failovers | Wrongly "skipped" |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1 | Stopped at row 237,549 | 4 | 0 |
| Before | 2, the first with a profiler | Stopped at rows 87,201 and 31,886 | 2; 0 | 0 |
| A refusal uses no retry if another write was answered since the last one | 1 | 69 s | 4 | 473 |
| That, and halve the window on a refusal | 1 | Stopped at row 307,522 | 3 | 0 |
| Retry refusals for 60 s after the last answer | 3 | 91; 72; 80 s | 6; 4; 7 | 343; 351; 0 |
| **That, and halve the window when a write takes over 1 s** | 3, alternating with the row above | 52; 61; 50 s | 0 | 0 |

The host stole under 1% in all but the profiled run. I had expected a refusal to be the signal. It comes too late: by then the queues are seconds long. The window now starts at
2,048 rows, which is also its minimum, so that a WAN with a latency over 1 s still gets about 2,000 rows per round trip.

The cost on a cluster that is not overloaded is within the noise. Two sites with one storage and one queue node each, four partitions, imports by reference, 900,000 rows, alternately:

| Seconds | A fixed window | A window that follows the latency |
| --- | --- | --- |
| One shard thread per node | 41; 34; 39 | 37; 37; 35 |
| Two, on another machine | 26; 29; 29 | 26; 26; 28 |

The five-site rate is 6,600 to 8,000 rows/s on these 8 cores, which were 90% busy: the servers took 0.83 to 0.99 ms per row, compilation included.
In the profiled run, compilers had 2.7 cores and shards 1.5. **80,000 rows/s at five sites remains unshown**, and would need ten times this rate from four times the cores.

## Five sites on 32 vCPUs: the disk

One run of `20e0a050` loaded 2 million rows by reference in 64 s, start-up included. From its eighth second it ran at about 55,000 rows/s, while the one disk took 800 to 960 MiB/s, or 17 KB for each row's ten replicas and queue.
The disk then stalled: 34 to 53% of the CPU time was I/O wait, and the last 200,000 rows ran at about 15,000/s. A third of the CPUs were idle throughout; the busiest shard used 80% of one, and the importer's main thread 34%.
So 80,000 rows/s needs about 1.4 GB/s, and this machine's disk, not the importer, is the limit. Earlier runs of 1.5 million rows gave 27,100 and 31,600.
