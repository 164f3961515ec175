# The change feed, and backups as stored feeds

## Problem

Operators need a feed, backups and a restore to a time, without a second replication mechanism.
Three facts were in the way. A site's log has only its own payloads (`imports-by-reference.md`). Logs
were trimmed as soon as every site had checkpointed them, after 2 to 4 minutes. And a copy of 400
million records takes far longer than any log lasts at 150,000 writes/s.

## Decision

One request, the pull: a cursor vector in, the next changes and a new vector out. The leader answers
with what catch-up uses: `History`, the log replay (moved from `OutboundStream` to `LogReplay`), the
order of X2, and the filtered scan of S2. `watch` prints the pages and `backup` stores them.

| Question | Options | Choice |
| --- | --- | --- |
| Other origins' mutations, once they have left memory | Log imports by value (twice the disk, measured in `imports-by-reference.md`); the client connects to all sites and merges; the leader asks the origin | The leader asks. A client then needs one site, and no knowledge of sequences: its position is opaque. Adding site incarnations changed nothing in the client |
| Snapshot and stream | Copy, then replay from the copy's start, as S2 does; interleave them | Interleaved (W3). A replay after a long copy finds its log trimmed and copies again, and it delivers version 8 after a snapshot of version 10 |
| Push or poll | A subscription per consumer; polling every 50 ms | Polling: no state at the leader and nothing in the commit path, for up to 50 ms of delay |
| When a backup has everything up to a time | The last commit time of each origin; the origin's clock in its status | Both. An idle origin has no commits, so its status carries its wall clock (W4) |
| Versions after a restore | Keep them; add an offset to restored records; a range per cluster | A range. Kept versions let an old `ETag` match new content. An offset misses keys that were created after the restore time, of which a backup may know nothing. With a range, a restore is ordinary inserts |

None of the rejected options was built. A generation is also part of the cluster ID, which was a
hash of the name alone: a restored cluster of the same name would have accepted old session tokens.

## Retention

A log is kept for feeds for `feed.retention_time` (24 h), within a third of `queue.retention_size`.

- **Why a third.** By arithmetic, the main job's log already moves between about 0.85 and 1.85 GiB a
  site, because checkpoints are paced by that setting. The feed's 1 GiB is a floor under that, and is
  not added to it. On any load it keeps at most 15 GiB over 15 queue nodes, before compression. I did
  not measure the main job's disk use with it. At that load it lasts about 80 s, which is the honest
  price: restoring to any time at peak needs a larger log or increments back to back.
- **Why a time too.** At a low rate, a size alone keeps deleted fields for months. Entries therefore
  got a timestamp; samples in the leader's memory would have restarted at each failover.
- **Why entries count 1 KiB.** My first design counted only payload bytes. An entry of references has
  none, so 24 h of them at 2,000 entries/s would have been 1.4 GB of index in a 256 MB queue node.

## What the simulator found

Every seed now has a consumer that pauses and changes sites, and each entry is checked.

A cursor can cover a mutation without its record's previous one: a site that got a record by copy
(S6) writes it ahead of its streams. A feed that starts there delivers old versions after the
snapshot. I foresaw that, tracked the missing predecessors in memory only, and judged restarts and
copies too unlikely to matter. That was wrong, although 7,000 seeds passed:

| Missing predecessors are known | Result |
| --- | --- |
| In memory | A fixed seed failed ("version 13 after 123") once another change shifted the schedules |
| In checkpoints and local copies too | 2 of 20,000 seeds failed |
| In checkpoint copies between sites too | 0 of 40,000, those two included |

The cost: such a site starts no feed until it has the predecessors, and a snapshot waits at a record
that was copied ahead. If their origin is destroyed, that lasts until its rebuild.

Two early failures were the check's own: it compared the watermark with one site's clock, although
simulated clocks differ by minutes, and it expected writes that committed after its last pull.

| Rule removed | Seeds of 1,000 that fail |
| --- | --- |
| Wait for `after` when merging | 187 |
| Drop mutations that the page's snapshot includes | 304 |
| Drop mutations of keys that the scan has not reached | 229 |
| Hold a scanned record until the cursor covers it | 28 |
| Scan only at a site that covers the consumer's cursor | 26 |
| Keep the first base when a snapshot skips again | 1 |
| Start only with all predecessors | 1 |

The watermark is checked only for progress there. A replaced leader that still runs can overstate it;
making it exact would need a barrier per poll at every site. (That was wrong: one per second is enough, and
[it is built now](lost-writes-and-cluster-identity.md).)

## Fault scenarios

`lineal check --scenario NAME`, five sites, one run each, at a load average of 150 to 180 on 32 cores.

| Scenario | Load | Result |
| --- | --- | --- |
| `feed-resume` | 284,845 commits, 20,969 moves, 6 node kills, 6 consumer kills | 261,721 events, 4 announced skips; the consumer equalled the store |
| `backup-restore` | 215,640 commits, 23,010 moves, 2 node kills, 10,000 deletes | 29,298 records and tombstones restored, each within 2 ms of the time |

Both passed again on the final code with `--sites 3 --seed 2`. Two earlier attempts at `backup-restore`
ended without a verdict on the restore, because a port of theirs was in use. They ran beside tests
whose temporary clusters choose from the same ports.

## Timings

**Indicative only: other jobs kept the load average between 60 and 180.** Two sites 60 ms apart, with
`--storage-nodes 1 --queue-nodes 1 --partitions 4 --set replication.history_size=16MiB`, and records of
2 KB from `lineal import`. Times are for the whole command, of which 2.3 to 2.8 s is starting it.

| Command | 1,000 records | 300,000 records, 641 MB |
| --- | --- | --- |
| `backup DIR`, full | 2.8 s | 9.8, 7.8 s |
| `watch --snapshot --until-current` | 3.0 s | 7.9, 9.9 s |
| `export -`, for comparison | 2.9 s | 13.5 s |
| `backup DIR` after a quarter more records | 2.8 s | 26.4 s |
| `watch --position-file F --until-current`, the same writes | 2.3 s | 17.5 s |
| `backup DIR` with no new write | 2.6 s | 2.8 s |
| `restore DIR`, all three increments | 4.2 s | 29.6, 19.8 s |

The sorted exports of the old and the restored cluster had the same SHA-256, apart from versions.

Reading the logs was ten times slower per byte than a snapshot. Each pull searched the log again,
reading whole entries. The leader now remembers where its last reads ended. Alternating runs of an
increment of 50,000 records: 21.2, 13.3, 12.3 s before, and 10.3, 9.2, 8.1 s after. The rows above are
from before that. What remains is one WAN round trip per MiB, origin and partition; reading ahead
would hide it, and was not tried. Whether a backup keeps up with the main job is not measured.
