# One pool of log space for all partitions

## Problem

Each partition had `queue.retention_size` and `queue.max_size` divided by the partition count: 12 and 24 MiB at 256 partitions. Writes are slowed once a log is half full, so a hot
partition was limited to about 1.5 MB/s, and overflowed its retention in the first seconds of a cut, while the site's queue was empty.

## Options

They were weighed by arithmetic; only the last was built.

| Option | Verdict |
| --- | --- |
| Each node pools the shares of its own replicas | No message, but a partition gets only 2/N of a site of N nodes, and leaders on different nodes can take the same space twice |
| The queue nodes report their use | They know compressed bytes, the limits are uncompressed, and standbys need the limits too |
| A log may use whatever the others leave free | Checkpoints are paced by the limit. With free space, all logs would postpone theirs, and then fill the site together |
| Shares in proportion to the logs' sizes | Checkpoints keep a busy log at 90% of its share, so sizes show the shares and not the demand. A busy site would lend nothing |
| Shares in proportion to the recent write rate | A site that falls idle would forget its shares, and trim what a lagging site needs |
| **Shares by the site's most recent bytes, and sizes as a second bound** | Weights decay with what the site logs, not with time. That approximates one log for the whole site |

Shares alone do not bound the site in a cut: each newly hot partition would gain a share while the earlier ones cannot be trimmed. So writes also stop when the sizes add up to the limit.
Sizes alone would let one stalled partition stop all others. With both, it takes only what its writes justify.

The cost is one message from each node to the others every 2 s, with 20 bytes for each log that it leads. Every node computes all limits, so a standby paces its checkpoints like its leader.

## Result

One site with three storage nodes and 128 partitions, 256 MiB of retention and a limit of 512 MiB. All 2,500 writes/s, of whole 2 KB records, went to one partition. One run each of 30 s, on a busy machine:

| | Accepted writes/s | Median, ms | p99, ms |
| --- | --- | --- | --- |
| Equal shares (`6d720355`) | 587 to 705 | 274 to 315 | 1,200 |
| The pool | 2,500 | 6.2 to 7.5 | 12 to 19 |

## Limits

- The site's logs can reach 9/8 of `queue.max_size`, because a log below an eighth of an equal share always accepts writes. Reports are up to 4 s old, which adds that much of the site's writes.
- A hot partition replays more at a restart than its equal share was, but no more than its shard's thread did with equally busy partitions.
- The simulator has one partition, so it runs with fixed limits. `LogSpacePoolTest` models 256 logs.
