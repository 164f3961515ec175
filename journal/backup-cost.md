# What a backup costs: checks, compression and parts

## Problem

Each run hashed [the whole chain](backup-completeness.md#the-chain). An empty increment of a million records read 2.3 GB, and would read 900 GB at 400 million.
The files were uncompressed, one process copied every partition, and repairing one key took a second cluster.

All figures are from one million records of `peak.toml`, in 12 partitions on one storage node. The machine had a load of over 100 on 32 cores, and each command ran once,
so only bytes and CPU time mean much. Bytes are the command's `rchar` and `wchar`, which include 17 MB of jars. Starting the command took about 3.5 s of CPU time.

| Command | Wall s | CPU s | Read MB | Written MB | Peak RSS MiB |
| --- | --- | --- | --- | --- | --- |
| Full backup, before | 24 | 14.1 | 17 | 2,271 | 447 |
| Full backup, after | 30 | 17.8 | 17 | 943 | 467 |
| Each of three parts, run together | 24 | 10.8 | 17 | 315 | 447 |
| Empty increment, before | 14 | 8.6 | 2,288 | 0.1 | 186 |
| Empty increment, after, on that uncompressed chain: the first | 9 | 7.8 | 2,355 | 0.1 | 285 |
| The same, the second | 9 | 4.1 | 84 | 0.1 | 255 |
| Empty increment, after, on a compressed chain | 6 | 4.3 | 84 | 0.1 | 255 |
| The same with `--verify` | 8 | 7.8 | 959 | 0.1 | 190 |
| Each of three parts of a restore, run together | 45 | 16 | 1,402; part 1: 2,032 | 783 | 654 to 771 |
| `restore --key` | 11 | 5.2 | 174 | 1 | 354 |
| `restore --prefix`, 65,536 unchanged records | 22 | 10.7 | 2,050 | 150 | 433 |

Afterwards, `restore --prefix` found all 1,000,002 records of the divided backup unchanged, both in the source cluster and in the one restored from it. A restore was not measured before these changes.

## The check

No check finds a flipped bit without reading it. So the choice is which damage is found at once, and which later. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Manifests and file sizes | Misses a file that was overwritten in place, and every bad sector |
| Also mtime and ctime | Finds every change through the file system, since no program can set a ctime. Misses bad sectors forever, which would undo [bug 64](bugs/064-unreadable-increment-stops-backups.md) |
| Also one whole file per run, in rotation | A file has 8 GB at 400 million records in 48 partitions |
| Also a few blocks per run, in rotation | Built. It needs a checksum per block: a CRC-32C of each 16 MiB, about 23,000 at 400 million records |

The attributes and block checksums are in `checks/`, outside the increments, because a copy changes every ctime and increments never change. They are only a cache: `SHA256SUMS` decides
each mismatch. Finding damage deletes the increment's record, so a run that is interrupted afterwards does not hide it from the next.

A run scrubs 64 MiB plus twice the previous increment, or a busy chain would grow faster than the rotation. A chain of up to 64 MiB is thus still read whole by each run.
**What is lost:** an idle chain of 377 GB takes 5,600 runs per rotation. Silent damage to a large backup is found promptly only by `--verify`.
What still grows with the chain is metadata: three small files per increment, and one `stat` per event file.

## Compression

The first 64 MiB of one partition's file, with each algorithm's command-line tool:

| Algorithm | Ratio | CPU s |
| --- | --- | --- |
| LZ4 | 2.05 | 0.13 |
| Zstandard, level -1 | 2.41 | 0.18 |
| **Zstandard, level 1** | 2.41 | 0.19 |
| Zstandard, level 3 | 2.42 | 0.58 |
| Zstandard, level 9 | 2.50 | 2.01 |
| gzip, level 1 | 2.17 | 1.12 |
| gzip, level 6 | 2.24 | 2.05 |

LZ4 was a dependency already, but its files are 17% larger. zstd-jni adds 0.8 MB to the archive. Each page of the feed is a frame of its own, so that
no compressor's state is kept per partition and eight threads can compress. That costs nothing here: the whole backup's ratio is 2.41 too. Pages of a few small events will compress worse.
The manifest has each file's uncompressed size, because a restore sizes its buckets by it, and an average ratio could overfill the heap.

I expected the threads to shorten a full backup. These runs do not show that: it took 26% more CPU time and no less wall time. An idle machine was not tried.

Until an upgrade is finalized, increments are uncompressed and have format 3. By hand, on a cluster of 0.2.1, the two builds took turns adding four increments, and 0.2.1 restored the result.

## Parts

A part is an ordinary chain for a range of partitions, so the machines need no coordination and no shared disk. The difficulty is telling that parts belong together.

| Option | Verdict |
| --- | --- |
| Equal increment numbers | One repeated or failed run shifts a part's numbers for good |
| Restore to the latest time that all parts cover | A machine that stopped a week ago silently sets the whole restore back a week. Full increments cover a few milliseconds each, and so share no time |
| A run name, as `bench --share` has | Built. A part refuses a name that it has completed, or a constant name in a script would defeat the check |

A restore to a time needs no names: any chain of that cluster that covers the time has the right records. Two directories of one cluster that use the same run name cannot be told apart.
A restore divides partitions by the same formula, so with equal counts each machine reads one part's events. Part 1 still verifies all files, so that a damaged backup closes no cluster.
Passes with `--keep-closed` are refused, because the restore's note has one increment number.

## One key or prefix

Each write is conditional on a `LATEST` read. Without that, a retry after an unknown outcome could overwrite a client's later write. Keys that the backup lacks are not deleted:
the cluster may have their only copy, and a mistyped prefix would remove them.
