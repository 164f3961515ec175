# Comparing with Valkey, Kvrocks and MongoDB

The current results are in docs/peers.md. Up to [the comparison of 0.3.0](#the-comparison-of-030), the figures here are from 8-core virtual machines,
and Valkey had no standby: it acknowledged a write after an fsync on the primary.

## Problem

A comparison is worth something only if the peer does the same job, is checked in the same way, and is not
held back by its adapter.

## Decisions

- **Same checks.** The checker needs a version per record, so each adapter increments one atomically with the
  write. One flag, `Driver.hasFixedMasters`, turns off the two checks that depend on moving records and on
  Lineal's forwarding of writes. Emulating the second by polling the local replica would have charged the
  peer for a guarantee that it does not offer.
- **Same WAN.** The servers take the ports of a planned Lineal cluster, so the proxy runs unchanged, behind a
  small bridge to SOCKS. A replica set has one address per member, the same for all who call it, so the bridge
  finds the caller's site from the owner of its socket in `/proc`.
- **Valkey sharded by first home.** One primary would make 70% of writes remote. Sharding by hash would make it 80%.
- **A RESP client of our own.** It is two small files, and batches exactly as Lineal's client does. I did not
  measure a library against it.

## Valkey's layout

`valkey-benchmark`, 200,000 keys, 16 fields of 128 bytes, pipelines of 64; two runs each, per server CPU-second:

| Layout | Reads |
| --- | --- |
| Hash, default encoding | 64,000, 65,000 |
| Hash as a listpack (chosen) | 132,000, 156,000 |
| One string of 2,200 bytes | 413,000 to 546,000 (four runs) |

The adapter gets what Valkey's own tool gets from the same layout. The string is three times faster, and level
with Lineal, which also stores a record as it goes on the wire. It would need a script to patch fields on every
update, and I did not build that. So "twice Valkey" holds for records with fields, not for opaque values.

## What went wrong

- The first runs of all systems stalled for a second at a time with the generator at exactly one core. It
  nearly stopped once the generator's heap was pre-touched; the comparison used a 2 GB heap.
- With 32,768 requests in flight a saturated Valkey gave 113,000 to 118,000 reads per CPU-second, at only 0.7 to
  0.8 cores. With 4,096 and two connections it gave 125,000 to 146,000 on the same machine. The table's read row uses 4,096;
  the mix, the plot and MongoDB were measured before that change, so the plot understates Valkey's highest
  rate. An early run on another machine reached 170,000, which would make the ratio 2.5.
- MongoDB is limited by its client too: the driver used as much CPU as the server. Its cost per operation
  was still falling with the rate (3,300 reads per CPU-second at 2,000/s; 6,900 at 20,000/s), but not by the
  factor of six that would change the verdict.

## Why Lineal misses on the mix

The first comparison gave Lineal a median of 55,000 per core at 287,000 to 300,000 operations/s, and Valkey 57,900 at 152,000 to 179,000: a ratio of 0.95. On 32 cores, in one run each that did not
alternate, Valkey served 257,000 of 400,000 a second at 39,600 per core, and Lineal 1,000,000 at 55,900. [A later series](speed-measurements.md#valkey-and-imports-by-value) has the current ratio.

| Five sites, one machine | Lineal storage + queue cores | Valkey cores |
| --- | --- | --- |
| 5,000/s | 3.1 + 3.0 | 1.0 |
| 20,000/s | 3.2 + 2.4 | 2.3 |
| 50,000/s | 3.5 + 2.4 | 3.2 |
| 100,000/s | 3.2 + 2.1 | 3.6 |
| 200,000/s | 3.5 + 1.5 | saturated, with its adapter |

Lineal's CPU does not depend on the rate here, though the first rows include JIT compilation. It goes to appends,
fsyncs and wake-ups, whose number is set by time: ten logs, each on three queue nodes, and ten copies of every
record against Valkey's five. Its figure per core therefore grows with the rate until the machine is full, and
eight cores end that at 300,000/s. Valkey amortizes too, so a larger machine needs its own measurement. The miss
would shrink with fewer appends at low load, above all of imports, which no client waits for
([done since](fixed-cost.md)).

Valkey's figure for the mix comes from runs that shed 28 to 39% of their requests, so its mix was not exactly the
workload's. Lineal was measured at commit 01563d3 plus the changes in overload.md.

## The results of 0.2.0

Good operations per CPU-second of the servers, with Valkey 9.1.0 and MongoDB 8.3.7. Each row is an 8-core virtual
machine (AMD EPYC) that also ran the generator, and on which the two systems ran alternately, three times for 15 to
20 s. Machines differ in speed, so compare within a row. Each system ran near the highest rate that it reached,
whether or not the latency limits held, and a peer's figure is the better of two rates.

| Workload | Peer | Lineal: median (worst) | Peer: median (worst) | Ratio | Goal |
| --- | --- | --- | --- | --- | --- |
| `peak.toml`, five sites, 100,000 records | Valkey | 72,700 (55,900) | 49,500 (46,700) | 1.47 | 1.5: **missed** |
| | MongoDB\* | 52,500 (51,400) | 1,830 (1,820) | 29 | 10: met |
| `read-only.toml`, one site, 200,000 records | Valkey\* | 430,000 (391,000) | 139,000 (125,000) | 3.1 | 2: met |
| | MongoDB\* | 415,000 (404,000) | 6,490 (6,360) | 64 | 10: met |

\* Measured with a build before 0.1.0, as was the plot.

- In the first row, Lineal had its default settings, 400,000 operations/s offered and over 150 s of load before the measurement. It answered 386,000 and 400,000 a second,
  and 285,000 in the worst run, when the host stole 5% of the CPU time. Valkey answered 171,000 to 204,000 of 300,000, with under 1% stolen;
  its adapter's CPU use left it no room for more. **Both were saturated, and far beyond the latency limits.**
- Lineal's CPU use hardly depends on the rate, so the ratio does. It is 1.16 with Lineal at 300,000 operations/s. At equal rates, Valkey needs less CPU.
  0.1.0 reached 1.43 in [the same series](speed-measurements.md#valkey-and-imports-by-value).
- Of the reads, Lineal served 800,000 a second, Valkey 116,000 to 133,000 from one process, and MongoDB 20,000. MongoDB served 10,000 of the mix.
- The reads of Valkey are of hashes, which allow updates of single fields. With each record as one opaque string,
  `valkey-benchmark` reached 410,000 to 550,000 `GET`s per CPU-second, which is as much as Lineal.

![p99 of local reads against the offered rate](peers.svg)

The plot has one run per point, and one machine per panel. A point at the top is a second or more, or over 1% refused.
On eight cores, Lineal's five sites are 25 JVMs, and **no rate of the mix in the plot met the latency limits**. Valkey met them at
20,000 operations/s and MongoDB at 4,000.

## The comparison of 0.3.0

The earlier comparison had three faults: both systems were saturated, Valkey could lose acknowledged writes with one machine, and it had only its slower layout.

| Choice | Other option | Reason |
| --- | --- | --- |
| Only the standby syncs before an acknowledgement: `WAITAOF 0 1` | `appendfsync always` on the primary too | The primary's one thread would stop its reads for each fsync. Either machine can still be lost. The other option was not measured |
| Writes have 8 connections of their own | One connection | `WAITAOF` blocks its connection, so reads would wait behind it |
| One `WAITAOF` for each batch, at multiples of 4 ms | One for each write | Each makes all five replicas send an acknowledgement. No other interval was measured |
| A record is one string, which a script patches | A hash | See the search below. The hash remains as `--layout hash` |
| Kvrocks' files are dropped from the page cache each second | A memory limit in a control group | It needs no privileges. Version 2.14 has no setting for direct I/O |
| A generator thread for each 60,000 operations/s, and four threads for the bridge | 180,000 and one | So that the adapter is not the limit again |

**A lone `WAITAOF` takes a second.** With Valkey 9.1.0 and a replica that has `appendfsync always`, five of six sequential writes took 1,005 to 1,009 ms. As I read it, the replica answers the primary's request
before it syncs, and repeats its offset once a second. Under load, the next batch's request ends the wait. An application with few writes would see that second.

The script for strings was checked once against a model, with 3,000 random updates, replacements and deletes on each of Valkey and Kvrocks. No test does that, because the build has neither program.

### The search for the rates

One run of 10 s each, on an idle 32-core machine, with 100,000 records for Valkey. Kvrocks had 400,000, a cache of 200 MiB, and 6 s of warm-up after its load.

| Set-up | Offered | Server cores | Per core | Stolen | Limits |
| --- | --- | --- | --- | --- | --- |
| Valkey, strings, `peak.toml` | 200,000 | 5.1 | 39,300 | 0 | Met |
| | 400,000 | 8.3 | 47,000 | 0.6% | 2% failed |
| | 600,000 | 10.3 | 55,800 | 2.5% | 4% failed |
| | 800,000 | 10.2 | 60,300 | 1.7% | 24% failed |
| Valkey, strings, `default-reads.toml` | 200,000 | 4.7 | 43,000 | 0.1% | Met |
| | 400,000 | 7.4 | 53,300 | 0.3% | 1.5% failed |
| | 600,000 | 8.6 | 59,700 | 0.4% | 14% failed |
| Valkey, hashes, `peak.toml` | 150,000 | 5.0 | 30,200 | 0 | Met |
| | 300,000 | 7.9 | 37,900 | 0.1% | Read p99 138 ms; 0.3% failed |
| Kvrocks, blob files, `dense-site.toml` | 30,000 | 2.5 | 12,200 | 0 | Read p99 6.8 ms; write p99 27 ms |
| | 70,000 | 6.5 | 10,800 | 0 | Read p99 80 ms |
| Kvrocks, values in its tables | 30,000 | 2.5 | 12,100 | 0 | Read p99 26 ms |
| | 70,000 | 4.4 | 11,300 | 0 | 28% failed |

**Wrong guess:** from `valkey-benchmark`, I expected strings to serve twice as much per core as hashes. At like rates they serve about a fifth more. I did not profile Valkey. Its batches here are far smaller than that tool's, and each write goes to six processes.

In a profile of Kvrocks on a busy machine, the workers had 59%, compactions and flushes 28%, and replication 13%. Half of all was in the kernel. conda-forge's build computes CRC32C in software, which took 3.5%.
