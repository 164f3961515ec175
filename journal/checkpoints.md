# Checkpoints

## Problem

At the goal, 40 replicas of 500,000 records share one disk with the queue's fsyncs. Nearly every
record is dirty at every checkpoint, so 20 million records are written every 60-90 s: about 270,000
a second, with 2 cores (7.4 us each) and 32 GB of disk (1.36 times the compressed data).

## Measurements

`StoreBenchmark checkpoint`: one replica, 586 MB on disk, 8 checkpoints of 2-3 s each. That is 20 to
30 times one replica's real rate, or 0.5 to 0.75 of the whole machine's. A second thread writes and
fsyncs 16 KiB every 4 ms. These are single runs on a busy machine whose disk had other users, so the
fsync column is the least reliable. CPU and bytes are per dirty record, and include the benchmark's
patches and that thread, which inflates the rows with few dirty records.

| Method | Dirty | CPU, us | Bytes written | Peak disk, MB | fsync p99, ms |
| --- | --- | --- | --- | --- | --- |
| Write batches | 100% | 14.5 | 3,010 | 4,137 | 13.7 |
| Write batches, blob files | 100% | 13.0 | 1,279 | 1,005 | 6.0 |
| **Rewrite and ingest** | 100% | 5.6 | 1,199 | 680 | 2.0 |
| Write batches | 25% | 20.3 | 3,667 | 1,446 | 8.1 |
| Rewrite and ingest | 25% | 23.7 | 4,785 | 672 | 4.2 |
| Write batches | 10% | 22.5 | 2,866 | 1,215 | 4.4 |
| Write batches | 1% | 41 (unpaced) | 1,817 | 651 | 6.5 |

Only rewriting fits the budget: by extrapolation 1.5 cores, 320 MB/s and 27 GB, where write batches
need 3.9 cores and blob files 3.5 cores and 40 GB. At this rate compaction fell behind the write
batches, hence their peak; at the real rate, 40 replicas would share the same disk and cores.

A rewrite costs the same whatever is dirty, and write batches cost about 20 us per record, so they
cross near 25%. There the rewrite is 17% dearer in CPU but needs half the disk, so 25% is the
threshold. Both methods stay, since a range that is not fully cached cannot be rewritten. Blob files
were a change of options only (`enable_blob_files`, LZ4, garbage collection on) and were not kept.

A wrong result: the first run at 1% wrote 15,000 bytes per record, and we suspected that compaction
was rewriting the last level. RocksDB's log showed otherwise. That run had also loaded its data with
write batches, and their compaction spilled into the measurement. The rows for 25% and below were
repeated with an ingested load; the two write-batch rows at 100% were not.

## Replacing a range's files

Ingesting a file over old ones leaves them to compaction, which is the cost to avoid. Considered and
not built:

- Ingest, then `deleteFilesInRanges`. That also deletes the new file unless it is in level 0, and a
  compaction can move it at any time.
- A column family per range. Creating and dropping one rewrites the options file, and flushes then
  have to be atomic across families, which has had bugs in RocksDB and in its users.

Instead, each key starts with its range's generation, and a rewrite takes a generation above all
others. The new file overlaps nothing, the old generation's files are dropped whole, and recovery
needs no extra record: the highest generation of each range wins. Sixteen ranges keep the extra disk
near 6% per file that is being written or deleted. `strace` shows about seven fsyncs per rewrite, in
this order: the file, its new link, the directory, the manifest, and only then the deletion. Power
loss itself has not been tested, only `kill -9`.

RocksDB takes a truncated manifest for an interrupted write, and opens an older state without an
error. So the state file records the sequence number and rewrite count that were durable when it was
written, and a database behind them is reported as corrupt.

## Pacing

The owner thread copies one batch, and a background thread compresses and writes it with direct I/O.
With 512 KiB batches, the owner's slices were 260 us at the median, 454 at p99 and 1,543 at worst.
Batches are now 384 KiB.

The interval between batches is recomputed each time from the work that is left. An estimate made
once, at the start, would be too low, because the last ranges keep getting dirtier until their turn.
Paced deletion (8 MiB steps) and direct I/O were adopted from the start, on the evidence of the
queue's earlier disk measurements; their separate gains were not measured.
