# Returning the space and the bytes of purged keys

A purge removes a key from a store's index. That alone returned little: an erased key stayed in reused files, and several tables only grew.
The options without figures were rejected by reasoning, and not built.

## Memory

| What stayed | Options | Chosen |
| --- | --- | --- |
| 16 bytes for each ID that a cache or the expiry table had ever used | Keep IDs dense at every removal: adds random writes to each eviction. A bit set of free IDs: a search for each allocation | A compaction that starts when half of the IDs are free, and takes 8 steps with each removal. A steady cache pays one comparison |
| The hash tables, which only split | Rebuild the index: a pause | Two siblings merge at half of the size at which one splits |
| Index leaves with a few keys each | | A leaf merges with the previous one too. The existing test removed keys in random order, but a purge removes them in key order, when the next leaf is still full |
| The pool's free pages | Free single pages: that splits huge pages | Pages are taken in address order, and free 16 MiB chunks beyond 64 MiB go back to the kernel |

Resident memory falls late: with 95% of the keys removed, one node still had 3,768 of 6,233 MB, because the pages of several tables share each chunk.
The free pages are reused meanwhile.

## Files

| Where the bytes stayed | Fix |
| --- | --- |
| A store's spare files were deleted only after a minute without a commit, and a feed causes an empty checkpoint every 40 s | Each spare is deleted a minute after its release |
| A store's removals counted as live until their segment was cleaned | They are dead once no earlier segment exists |
| A queue node's active segment, its spares, and the unwritten end of every reused file | Each file is replaced at the file age |

For the queue, I first planned to track when each segment got its first trimmed entry. That gives a chain of three waits (rewrite, spare, reuse),
and the end of a file can survive any number of reuses. Zeroing each recycled segment would double the queue's writes. One lifetime per file is simpler, and copies the retained
log once a day. The creation time is in the header's padding, so 0.1.0's files open, and are replaced first. Only a node that serves replaces files, because
writes before its catch-up could hide that its disk was rolled back.

The file age follows `storage.tombstone_retention` instead of being a setting. Its floor of a minute keeps the shortest retention from rewriting without a pause.

In the rehearsal with a million keys, queue nodes grew from about 180 to 360–400 MB. A relocation held a whole segment's copies, which reached the old generation.
With 512 KiB in flight they stayed at about 200 MB, with 20 million keys.

## `verify`

A replica that had removed a tombstone looked as if it had skipped a mutation. Ignoring every missing tombstone would hide real damage, so the status has the purge horizon, and
a digest says whether it is a tombstone. A missing live record is excused only while the other replica's cursor is below the horizon, and is then read again with new cursors.

## 20 million keys

Two local sites, each with two storage and three queue nodes, and eight partitions, on 8 cores of a 32-core machine with a load average of 120 to 170.
`storage.tombstone_retention` was 2m, `feed.retention_time` 1m, and `storage.cache_size` 4GiB. Beside 10,000 permanent records, the Java client created 20 million keys of
24 bytes with a value of 32, and deleted every other one. The rest had one expiry time, two minutes before the last was created.
The machine ran out of memory for six minutes of the creation, which only delayed it. The build was from before the purge's last changes.

| Figure | Before | At the peak | After |
| --- | --- | --- | --- |
| A storage node's cache and index, MB | 2.8 | 4,054 to 4,096 | 1.4 to 2.2 |
| Its resident memory, MB | 1,843 to 1,901 | 6,192 to 6,264 | 2,044 to 2,100 |
| Its disk, MB | 1.4 to 2.7 | 2,963 to 3,092 | 1.4 to 2.7 |
| A queue node's resident memory, MB | 171 to 181 | 186 to 204 | 190 to 201 |
| Its disk, MB | 101 | 638 | 101 |
| `export`, s | 4.3, 3.7, 4.9 | | 3.3, 3.7, 4.3 |
| A full backup, s | 4.1, 4.7, 4.3 | | 3.2, 3.4, 4.7 |
| Its bytes | 1,057,730 | | 1,057,626 |
| `valkey-cli --scan --count 1000`, s | 0.15, 0.10, 0.06 | | 0.21, 0.17, 0.16 |

The commands' times are mostly their start. `SCAN`'s median is 1.6 times that before, but its best run 2.7 times; some records had been evicted, and a scan does not cache them.
The disk before is from a second cluster, because the first had no checkpoint yet. It alternates between the two values, because a rewritten file is a spare for a minute.

The last delete was at minute 0. Two rounds had removed every tombstone at minute 10, and the disks were back at minute 13. A key with a random name was deleted at minute 0. `grep` found it in
6 journal files and 4 store files then, and neither it nor its value in any file of the cluster, logs included, at the next search, after 11.6 minutes.
An increment onto the backup from before was a full one, and its restore into a new cluster had no byte of that key.

On an idle cluster with the same settings, only the 10,000 records and the final build, one key was deleted, and the files were searched every 9 s.
Its value was gone after 2.3 minutes. The key had left the stores after 4.2 minutes, and the queues after 8.0.

## The scenarios

The check of a history assumes that versions count from 1, and that a key never returns to version 0. Rather than weaken it for every scenario, the three for purges have traffic and a check of their own.
They ran with `--sites 3 --seed 1`, on 7 cores:

| Scenario | Calls | Inserts before, after the purge | Violations |
| --- | --- | --- | --- |
| `purge-recreate` | 45,146 | 158, 505 | 0 |
| `purge-cut-off` | 67,715 | 393, 594 | 0 |
| `purge-clock-steps` | 67,664 | 197, 804 | 0 |

The first run of `purge-clock-steps` found two records with 8 s to live that were gone within 4 s. After a step of all clocks, the expiry clock took its
tolerance of 2 s at once, and only then ran at twice the rate. The simulator's scenario had allowed 3 s. A step beyond the tolerance now gets none of it.
An earlier run of `purge-cut-off` passed too, with 69,248 calls. Before that, one run each of `purge-cut-off` and `purge-clock-steps` was lost when the machine ran out of memory.

## Summary of the run with 20 million keys

On two local sites with a retention of 2 minutes, 20 million small records were created beside 10,000 others. Half were deleted, and half expired.
Thirteen minutes after the last delete, all were purged, and a byte search found an erased key in no file. On an idle cluster that took 8 minutes.

| | Before | At the peak | After |
| --- | --- | --- | --- |
| A storage node's cache and index, at most | 2.8 MB | 4.1 GB | 2.2 MB |
| Its resident memory, at most | 1.9 GB | 6.3 GB | 2.1 GB |
| Its disk, at most | 2.7 MB | 3.1 GB | 2.7 MB |
| `export`; a full backup; Redis `SCAN`: medians of three, on a busy machine | 4.3 s; 4.3 s; 0.10 s | | 3.7 s; 3.4 s; 0.17 s |
