# The queue's cost with many partitions

## Problem

With 1,024 partitions the queue nodes took 2.8 cores, against 0.4 with 8. An entry then holds about one change, so every cost of an entry is a cost of a write.

## Where the time went

One site had four storage nodes, 512 partitions and 65,000 operations/s, of which 7,000 were writes. Each column is one run at a load average of over 100 on 32 cores, so the shares are better than the times.
The second also has other changes, in the storage nodes.

| | `6d720355` | `b6fd0889` |
| --- | --- | --- |
| The three journals' I/O threads, cores | 0.65 | 0.35 |
| Of their samples: the index | 40% | 12% |
| encoding and sending replies | 13% | 8% |
| the write and the sync | 20% | 38% |
| Queue nodes under load; idle, cores | 1.09; 0.23 | 0.84; 0.17 |

| Cause | Change |
| --- | --- |
| The index cached 128 pages. With more logs, each append read one page from its file and wrote another | The cache grows with the ledgers. Consecutive entries no longer update a range set |
| Each entry and each result had its own buffer and its own pass through Netty's pipeline | The messages of one pass share a buffer and a system call |
| Each fence round visited all of a shard's logs several times | It visits those with a waiter |
| Every tick of a replica built its ensemble, and sorted the nodes' capacities: 5% of an idle storage node | They are cached until the membership or a node's report changes |
| The committed positions were maps, which were copied 30 times a second and encoded for each peer | An array, encoded once |
| An idle queue node built its inventory and decoded every chain twice a second | Both are cached until they change. The second came after the table's run |

These were measured only together. No message or stored format changed, so they also apply before an upgrade is finalized.

**Wrong guess: frames.** I expected to need a new message for a batch of entries. A frame's header is 5 bytes, and the cost was Netty's handling of each, which a shared buffer removes.
I had not suspected the index.

## Searches for the trim point

Each leader searched its log every 2 s, with about ten reads, because the bound for feeds moves with every entry. With more than 16 partitions it now waits up to 10 s, until the log has grown by an eighth of its retention.
At the load above, in one run each, the queue's read threads fell from 0.047 to 0.012 cores, and the storage nodes' virtual threads from 0.061 to 0.017. The later build also lets steady replicas search that rarely.

## Failover

The same site at 2,000 writes/s, with a load average of 109: after SIGKILL of a node that led 128 partitions, the slowest write took 688 ms, in one run. The other nodes saw its sockets close after 455 ms. The fences that I read in the log took 93 to 144 ms,
with their recoveries and ZooKeeper writes. They run concurrently, and the journal and ZooKeeper group their syncs, so no batch operation was built.

## Not built

| Option | At most | Why not |
| --- | --- | --- |
| One journal record and checksum for a shard's entries | About 55 of the 450 bytes of an entry with one change | A new segment format. A read and a corruption would span partitions |
| Compressing a batch | Part of each entry's header of 122 bytes | Reading one entry would decompress the batch |
| One tail probe for a shard | Nothing in steady state | A standby probes only while its leader is silent, and probes already share a system call |

## What stands in the way

The number of entries and of syncs. With 256 partitions the main job at 600,000/s had twice the disk operations of 4 partitions, and the journals' threads took 2.4 cores instead of about 1. That was before the rarer searches.
