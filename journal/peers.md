# Comparing with Valkey and MongoDB

The results are in docs/peers.md. All figures here are from 8-core virtual machines.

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
