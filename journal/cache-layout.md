# Cache layout

## Problem

Every mutation is applied at ten replicas: 1.5 million applies and 2 million reads a second at the
goal. Earlier measurements put RocksDB at 59 us per update and 7 per read, an on-heap map at 3-6 us
per update with pauses of up to 700 ms, and an off-heap table of fixed-size records at 0.75 and
0.53. A memory miss costs 320 ns on the test machine, so the design question is how few dependent misses
a lookup can have once records vary from 24 bytes to 1 MiB, are evicted, and must be scanned in
order.

All figures are single runs of `StoreBenchmark` on a machine with a load average of 20 or more.

## Allocator

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Slabs with free lists | Pages stay with a size class after the size mix changes. |
| Log-structured segments | At 10% spare memory the cleaner copies several records for each one that changes size. |
| Boundary tags (TLSF) | A free touches both neighbours and their lists, which are all misses. A 1 MiB `put`, which may not fail, needs contiguous space. |
| **Dense size classes** | Chosen. |

Each class is an array without gaps: freeing a cell moves the last one into its place. That looks
expensive, but the gap was just read and the last cell is usually the one allocated most recently,
so both tend to be in the CPU cache. A `put` with a newly drawn size costs 1.0-1.2 us, against
0.65-0.74 for a read. Cells span 256 KiB pages, so one mechanism serves every size and no page has
an unusable tail.

1,150 MB of records took 1,258 MB (9.4% more, with keys, indexes and the pool's reserve), and still
1,258 MB after 6 million changes of size.

## Indexes

The hash index keeps 28 hash bits beside the cell's address, so a lookup is two dependent misses
(bucket, cell) and a missing key one: 37-88 ns in a loop, where misses overlap. It is extendible
hashing over 32 KiB tables, because doubling one table of millions of entries would stop the thread.

The target for find and read was 0.5 us; we measured 0.65-0.74 with uniform keys over 1.2 GB. The
0.53 above was for Zipf keys and smaller records, so the two are not directly comparable. The
process's `AnonHugePages` was 1,200 MiB, which confirms that the `madvise` call works.

Scans and sorted files need key order. A tree of keys on the heap would hold 20 million objects per
machine, and a sorted tree of IDs costs about 14 misses per insert. Leaves of up to 128 IDs that are
sorted only when walked cost neither. A rejected record takes 0.24-0.39 us to scan.

## Races

Eviction runs only in the store's own tasks. To check that the tests cover the remaining races, we
removed each guard in turn:

| Guard removed | Caught by |
| --- | --- |
| A key is pinned while it loads | The model test, 1 of 7 seeds |
| A record is pinned while its batch is in flight | The model test, 2 of 7 |
| Warm-up stops at the first eviction | The model test, 2 of 7 |
| A range is pinned while it is rewritten | **Not the model test**, although it would lose data. `evictionDuringRewriteLosesNoCleanRecord` was added, and fails without the guard. |

## Misses

600,000 records, a 256 MiB cache, 32 read threads. Every variant made 1.00 disk reads per miss.

| Variant | Misses/s | CPU per miss |
| --- | --- | --- |
| 32 reads in flight, 16 KiB blocks | 16,000-18,000 (29,000-33,000 in a quieter minute, with more data) | 76-80 us (106-112) |
| 32 in flight, 8 KiB blocks | 14,000-19,000 | 75-82 us |
| **64 in flight**, 16 KiB blocks | 55,000 | 67-72 us |

We guessed that decompressing the block dominated, but halving it changed nothing. With as many
reads as threads, each thread sleeps until the owner hands it the next key; with a queue it does
not. The machine's load rose from 23 to 58 during these runs, so the size of that gain is uncertain.
