# Bulk load

## Problem

An import into five sites ran at 20,000 rows/s, so 400 million rows took 6 hours ([import-speed.md](import-speed.md)). Each row was a write: a round trip, 15 queue copies and ten store copies, 37 KB on disk in all.
Ten store copies of a compressed 2 KB record are 12 KB, which one shared disk takes at about 63,000 rows/s. So the rows must not be in any log.

That breaks the assumption of everything else: that a checkpoint and the log yield a replica's state.

## Designs

Only the last was built. The others were rejected on paper.

| Design | Why not |
| --- | --- |
| Larger writes, through all logs | 25 copies of 1.2 KB allow about 27,000 rows/s |
| Through one site's log, and by reference elsewhere | 13 copies, and 16 for a row of another master (B3). It revives the imports by reference that lost writes (bug 88) |
| Build segment files offline, and send them | One loader must have all of a partition's rows, and find the duplicates itself. The caches stay cold. The simulator has no segments |
| A leader numbers the rows, and replicas keep a prefix | After a failover, two replicas can have different rows under one number. That needs truncation, which a store cannot do |
| Load one replica, and copy to the others | Three stages in series, and a copy between sites passes through the log |
| **The rows are a set that only grows, numbered by the loader** | Chosen |

The input determines a row's number, and the number is its sequence, in reverse. The rule for duplicates is then the one that copies already had: of equal versions, the higher sequence wins.
Batches commute and can be repeated, so a failover needs no recovery, and leaders only relay. A replica's state is a set of ranges, usually one for each part. The loader has no state, and resuming is the same code as starting.

The end is one log entry, which raises one site's cursor over all row numbers. Feeds, new sites and rebuilds then see a trimmed log, and needed no change.
The one new rule for replicas is L5, at the two places that submit another leader's entries.

## Choices

- **The load waits for every replica.** I first planned to go on without one that is down. But the opening must wait for it anyway, and it would then need all that it missed. After a restart it now lacks only the rows since its checkpoint.
- **A new or wiped replica is fed by the loaders**, which read their input again, until the end. Copying from a peer during the load would need the peer's ranges as of each page, and would carry rows without the hash of their input (L3).
- **The hash of the input is checkpointed before the first row.** A store may sync a row before any checkpoint names it. Without the hash, a corrected file would leave such rows at some replicas only. A digest of the keys at the end was the alternative, but it misses a changed value.
- **The origin is a real site.** A separate origin would be safe from rebuilds, but would lengthen every vector of every message for ever, and no stream would ask for its copy. The price is L6, and sequences above 2^40 at one site.
- **A site's loss ends the load** (L6). A rebuild of the origin declares the rows lost. After a takeover, later rows could name a site whose records were already adopted (K8). The cluster holds nothing that the input lacks, so a new one costs only time.
- **Only a cluster without any mutation.** With a smoke test's tombstones, a lagging replica could store a row before it replays that key's insert, of the same version. A restore into such a cluster, its later passes, and everything before an upgrade is finalized still write record by record, so that path stays. So does the benchmark's, for incomplete records and other stores.
- **Each replica decompresses each row**, to check it (N6) and to cache it. It writes the loader's LZ4 block as it is.

A restore had to become deterministic: its buckets were chosen by a hash whose seed differs in each process.

## Measurements

`bench`'s load of 2 million records of 2 KB into five new sites on one idle 32-core machine, one run each, from cold JVMs:

| Loader | Time | Rows/s |
| --- | --- | --- |
| Writes | 98.8 s | 20,200 |
| Bulk load | 35.2 s | 56,800 |

That is 90% of the disk's limit. I have no table of where the rest goes.

On a shared machine with a load average of 70, two sites of two replicas and four partitions took 800,000 records in 8.5 s, and about 140,000 a second after the first two seconds.
The servers wrote 1,214 bytes for each row and replica, and used 25 us of CPU for each, compilation and the first touch of the caches included.

`import --bulk` of 300,000 JSON rows over TLS used 18 s of CPU there, start-up and the SHA-256 included, and sent about 45,000 rows/s.

Faults on real processes, each run once by hand, with no difference in `verify`: two parts over TLS with a storage node and a loader killed, and a dead node that was removed during the load.
An export after a restore in two parts had the SHA-256 of the original's.

**400 million rows [took 593 s](full-size-five-sites.md)** on separate machines, from the benchmark's 60 loaders. By arithmetic, 30 minutes are 222,000 rows/s: 270 MB/s into each site, 15 MB/s to the disk of each of 36 nodes, and 1.1 GB/s of WAN traffic in all.
A loader has at most 60 MiB in flight, which allows 250,000 rows/s at a latency of 0.2 s. Parsing is the first limit, so an import needs five or more parts.

## What the simulator found

- A replica that had stopped before the end entry kept that state after `site rebuild` had made it skip the log, so it never led, and the rebuild never ended.
- A new leader counts every site as reachable before it knows their leaders, and relayed to node -1.
- Outside the load: a leader divided by zero when it measured the lag of a standby that was ahead of it (2 of 1,000 seeds).
- A rebuilding site told a late loader that its finished load was aborted.

`BulkLoadScenarioTest` runs 20 seeds with all faults but drains. 1,000 have run with a feed beside the load; `-Dsimulator.loadSeedCount` sets the number.
Each of these removals fails it: L5 (only its two scripted cases), the wait for all sites in L4, the order of duplicates, and the checkpoint of L3.
