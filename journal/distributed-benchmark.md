# One benchmark on several generator machines

## Problem

One generator process had all the state that the checks need: each key's acknowledged versions, its
master, its history. At the target's size it would have to receive 5.5 GB/s, and its audit would read
570 GB (25 million records at ten replicas). One test machine's network gave 450 MB/s, and 190,000 to
215,000 operations/s with refusals.

## How to divide the work

| Option | For | Against |
| --- | --- | --- |
| One generator per site | Like real clients | A check of `LATEST`, of sessions or of lag needs another site's acknowledgements at once. Not built |
| N copies of the workload on disjoint keys | No change to the generator | N hot keys with 1/N of the traffic each, which hides the one cost that does not shrink with the cluster. Not built |
| One schedule, divided by a hash of the user | Every generator uses every shard, as application servers do | A scan is by partition, so each would read all records to audit its own. Not built |
| One schedule, divided by partition | Exact skew; loads, scans and convergence are independent | Larger batches than real clients form. Chosen |

Every generator evaluates the whole schedule and keeps its own requests. A multi-read keeps its 20 keys
from all partitions, because drawing them from one share would have removed its fan-out. That decision
cost the most: with 42 shares those keys are a fifth of the reads, and hardly two share a packet. A key
of another share cannot be checked against its writes.

## Hot keys

Division by partition sends all reads of the hottest key over one connection per site: 70,000 a second
from its home at the peak, where [one pair of machines carried 26,000](scale-out.md#the-limit-was-between-pairs-of-machines).
Real clients are many, so this was the benchmark's own limit.

| Option | Verdict |
| --- | --- |
| Every generator sends a part of every key's reads | No generator could check a read against the writes. Not built |
| Every generator sends a part of the hottest keys' reads | 42 more busy connections into the busiest node. Not built |
| As many generators as keep one key under an eighth of a share | Chosen: 18 of 42 for the hottest key, and fewer for the next 17 |

Each request keeps its key, site, level and time. Writes and `LATEST` reads stay with the key's own generator.
The others cannot check a version against acknowledgements, which weakens the check of about a sixth of the
single reads at 42 shares. They now check it against their own earlier reads, as they do for the keys of multi-reads,
whose versions went unchecked before.

## Starting together

I first planned a start time on the command line. It needs synchronized clocks and a guess at the
loading time, and the first large load took from 83 to 244 s per share. The generators now meet in one
record of the store under test. The 42 generators of the largest run started within 0.1 s of each
other. A generator that failed before it was ready was simply started again, while 41 others waited.

Histograms are merged per second and the limits applied afterwards. A share's own verdict would be wrong
both ways: percentiles do not add, and the share with the hottest key has several times the others' rate.

## Loading

| Generators | Storage nodes | Records | Time |
| --- | --- | --- | --- |
| 1 | 10 | 2.5 million | 118 s |
| 10 | 25 | 6.25 million | 171 s |
| 42 | 105 | 25 million | 244 s; 37 shares in at most 158 s |

A partition loads about 5,000 records/s whatever the size of the cluster. All its inserts start at one
site (M4), and cross the WAN in one stream per site. `ss` showed the 150 ms stream limited by its 4 MiB
send buffer 41% of the time. With 16 MiB that limit went, but the rate did not rise: the sending machine's
three cores were then full. With 5 nodes a site, `partition % 5` also gave all of a site's inserts to one
node. With 11 and 21 nodes they spread, and the median share took 113 s instead of 146 s.

The three slowest shares had a replica on a machine whose host took 58% of its CPU time. It lost and
regained its partitions up to 16 times, until I replaced it.

## What failed

- A generator writes its result only after its audit. To save machine time I released four sites while four
  shares still scanned one slow replica, which I took to be at the fifth. It was not, and those shares'
  histograms were lost.
- Partitions that load at different speeds look uneven, so the cluster moved replicas during the load.
  One move deleted a replica during its scan, which ended that generator. Scans are now repeated.
- After loading even six records, a generator scans everything again. With 24 million records on one node
  that took 11 minutes. Not fixed.
- The audit listed replicas when the traffic ended, and omitted a restarted node that was still copying. It
  now waits for it.
- A generator on a machine of its own with 4 cores ran with the first-tier compiler and the serial collector,
  which are meant for a small machine that it shares with a cluster. Its pauses counted as latency in all of the
  first runs.
