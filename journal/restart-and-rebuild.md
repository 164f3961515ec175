# Restarting and rebuilding a node whose data exceeds its memory

## Problem

A standby that had left its leader's history took a copy in key order. With the [log-structured store](log-structured-store.md), that is one random read
at the leader for each uncached record. 200 MB/s of 2 KB records is 95,000 reads/s, on a disk that does about 120,000, of which clients need 33,000.

All runs below are single runs of `dense-site.toml` at 25,000 operations/s, with 2 or 3 million records, and with the cache, history and log scaled alike.
Other work shared the machine and its disk, so the times are indicative only, and the latency limits often failed without a fault.

## A restarted standby (S7)

| Option | Verdict |
| --- | --- |
| The standby reads the queue | Needs a reader that does not fence, and a switch from it to the pushes |
| **The leader pushes from the queue where its history ends** | Chosen. The standby sees only a longer history |
| Always replay | The first version. It failed the simulator's slow standby, where a copy of 200 keys replaces 8,000 writes. A leader with every record cached therefore still copies |

A replay of 3 GiB would remember about 6 million write IDs at 72 bytes each. Heartbeats therefore name a position whose IDs have expired.
A checkpoint can be nearly a whole retention old when its node dies, so the leader keeps the extended retention while a standby is silent.

| Run | From the start until ready |
| --- | --- |
| Copy, 3 million records | 7.9 s |
| Replay, 2 million, read p99 of 4 to 6 ms before the fault | 11.8 s |
| Replay, 2 million, starved of CPU: 17 to 69 ms before the fault, and the generator up to 117 ms late | Failed. Replicas became readable 10 s after the node listened. Then 50,000 requests failed, and the node had not rejoined when the load ended. Not diagnosed |

So these runs do not show that a replay is faster. It only spares the leader's random reads.

A wrong guess: that the indexes are rebuilt after the warm-up. The log shows that they overlap. Opening a store of 375,000 records took 0.5 s of CPU (up to 1.4 s),
spread over parsing, hashing and the index, which extrapolates to 21 s of CPU on 8 threads for 16 million. That was left as it is.

### A checkpoint at a planned stop

Without one, a restart replays two minutes of log or more. A stopped replica now expedites the checkpoint in progress and takes another, for 1.5 s at most.
It polls on its own thread, which never waits for the disk, so a hung disk costs only that timeout (`stoppingLeaderWithHungDiskEnds`).

Waiting until the checkpoint ends was rejected: above 100,000 recent write IDs it must wait 11 s for their expiry, and a busy node has gigabytes to write.
Such a node may therefore gain nothing. The gain in restart time was not measured.

## An empty standby (S8)

| Option | Verdict |
| --- | --- |
| Send the segment files | Would pin them against the cleaner, and needs the deltas, the dirty records and the write IDs by another path |
| File order, tracking each record that moves meanwhile | Sends each once, but puts state for every receiver into the write path |
| File order until the end of the log | Need not end under writes |
| **File order for a bounded distance, then key order for the records stored beyond it** | Chosen. A key's address only grows, so a key that is still below the address reached was sent. The source has no state |

The last pass also takes over at a damaged entry, so repair has one path. Such a copy is slow from there on.

| Order | Records | Copy | With the start of the process | Disk reads |
| --- | --- | --- | --- | --- |
| Key | 3 million | | 49.7 s, 124 MB/s | One for each uncached record |
| File, but the last pass ignored the address by mistake | 2 million | 35 s | 38.3 s, 107 MB/s | About 85,000/s in that pass |
| File | 2 million | 14.1 s, 290 MB/s | 18.3 s, 224 MB/s | 9,000/s on the whole disk, against 7,500/s before the copy |

Rates are of uncompressed records. In the last run the read p99 was 5.8 to 7.6 ms during the copy, and 2.3 to 4 ms outside it, so the limit of 5 ms did not hold.

## Reads of a filtered scan

`ScanReadsTest` changes 0, 100 and 4,000 of 20,000 records, and requires at most that many reads of the scan that serves copies.
`verify` and the benchmark's audit still read each record in key order.

On a running cluster of `a610dbb`, with one run for each row:

```sh
bin/lineal cluster start --directory D --sites 3 --queue-nodes 1 --partitions 2 --set storage.threads=1 --set storage.cache_size=64MiB \
  --set queue.retention_size=32MB --set queue.max_size=1GB --set replication.history_size=8MiB --set failover.suspicion_timeout=3s
```

I imported 2 KB records with `us-west` as master, cut `eu-west`, and set one field in each of N random records. Then I rewrote 16 records for 50 s, so that the log was
trimmed, and healed the cut with no traffic. No node read its disk in the 10 s before the heal. Both partitions took one copy, and `lineal verify` found no difference at either size.

| Stored | N | Copied | Reads of the four sources | Their `read_bytes` in `/proc`, MB | Reads of the receivers |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 2,000 | 2,015 | 1,861 | 3.2 | 0 |
| 100,000 | 20,000 | 20,014 | 14,615 | 25.3 | 0 |
| 400,000 | 2,000 | 2,016 | 2,141 | 3.7 | 0 |
| 400,000 | 20,000 | 20,016 | 19,960 | 34.4 | 0 |

The smaller store has more of its records cached. A first attempt at the load, by one `lineal import` from a pipe with `queue.max_size=512MB` and beside other work,
stopped after 72,059 records. I had discarded its error message, and imports of 50,000 records each did not fail.

## At the full size

`a610dbb` with 16 million records at 133,000 operations/s, alone on a 32-core machine. The records were loaded once, in 195 s, and the cluster was restarted before each of
three runs. Each had 45 s of warm-up, so the caches were not fully warm. Under 0.1% of the CPU time was stolen, but during the first run the host reported 344 s of waits for its CPUs.
[The list of runs](failure-runs.md#a-node-with-16-million-records) has the summary. Times count from the start of the measured period, and the hot set shifts at 15 s and every minute after.

| Kill at | Read p99 of each 5 s while the node was down, ms | Ready at | Read p99 from the restart on, ms | Peak server cores | Peak disk writes, MiB/s |
| --- | --- | --- | --- | --- | --- |
| 1 s | 440, 10, 10, 29, 5.3, 10 | 47 s | 18, 37, 140, 67, 9.0 | 11 | 241 |
| 55 s | 385, 4.3, 4.2, 6.0, 58, 4.7 | 104 s | 6.4, 11, 35, refused, 26 | 12 | 366 |
| 113 s | refused, 24, 4.8, 4.5, 4.0, 6.3 | 168 s | 9.9, 15, 14, 46, refused, 65, 32, 10, 4.6 | 13 | 533 |

47,430 requests were refused, 17,000 of them in the 5 s of a kill and the others late in a restart. The audit found no violation. The generator's send delay had a p99 of 7.8 ms, over its limit.
One node alone used only 2.2 to 3.2 server cores, and disk reads stayed at 33,000 to 46,000 a second. So the restart costs more latency than the failure does.
I did not separate its CPU from its writes to the shared disk. From 200 to 240 s the windows failed again with no fault, at a read p99 of up to 27 ms, after a shift.

| Wipe | Listening at | Ready at | Read p99 of each 5 s before the copy, ms | During it | Server cores during it | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| First, after the kills | 24 s | Not by 240 s | 465, 125, 85, 91 | 13 to 118; once refused | 4.8 to 8.9 | 67,000 |
| Second | 19 s | 166 s | 212, 8.2, 4.2, 4.8 | 6.0 to 12 | 4.8 to 7.7 | 0 |

The second rate, 211 MB/s, counts from 11 s, the earliest that the process can have started. Its write gap was 454 ms.
In the first run the surviving node was slow before the copy began, with 3.3 cores against 2.2 and the same disk reads. I did not find out why.
That run ended with an error because the node was not ready, and I ended the second before its audit for lack of time. Neither has a count of violations.
