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

`ScanReadsTest` changes 0, 100 and 4,000 of 20,000 records, and requires at most that many reads of the scan that serves copies. Between real sites this is unmeasured.
`verify` and the benchmark's audit still read each record in key order.
