# The cost of an update to a record that is not cached

## Problem

On 116 machines, a site that was 158 million updates behind needed 374 s to catch up, and the goal is 300 s. A node had 10 million records, a cache of 6 GiB and three shard threads,
which spent about 14 us per apply. In their profile, rewriting deltas had 20%, the search of the key index 14%, LZ4's compression 14% in all, the cleaner 10% and the evictor 9%.

The aim was an apply that is a quarter cheaper. **That was missed: the store's part is 5 to 15% cheaper**, and the catch-up itself was not run again for this entry.

## Method

`WriteBackBenchmark` with the storage node's JVM options, on a shared 32-core machine at a load average of 50 to 60. The old and the new build ran side by side. It has no network, no core and no real disk, and half of a real shard's records.

```
-Drecords=1600000 -DcacheMebibytes=960 -Dwrites=27008 -DhashTags=320 -DbatchSize=128 -DcheckpointSeconds=100 -Drounds=3 -DroundSeconds=80 -DsegmentBytes=4194304 -DskipRestart=true
```

| Thread CPU time per write after the first round, ns | Before | After | Gain |
| --- | --- | --- | --- |
| As above, three pairs | 6,658; 7,168; 6,404 | 5,685; 6,515; 6,091 | 15%; 9%; 5% |
| All records cached (the defaults), two pairs | 3,225; 3,191 | 3,214; 3,130 | None |

Both builds wrote the same bytes per write.

## Changes

Each change's gain is smaller than the noise of those pairs. So these figures are from one profile per build, scaled by the time in LZ4's compression, which no change touches.
They are percentages of the old total. Those runs lacked the node's options for traps and huge pages.

| Change | Before | After |
| --- | --- | --- |
| The directory searches of a batch advance together, and its leaves are loaded ahead. A found entry is decoded once | 24.9 | 23.0 |
| A lookup first tries the leaf that the prefetch has found. It trusts that leaf only if the key is in it | 23.0 | 21.9 |
| A large size class keeps up to 64 freed cells for its next allocations. A free had moved the class's last cell, and updated its bucket and ID. Figures for reallocation | 3.5 | 2.8 |
| The prefetch loads all of a delta's cell. Figures for the prefetch of cells and the read of a delta | 13.1 | 12.3 |
| Merging two deltas reuses a buffer. All of `DeltaTable.addDelta`, which includes most of the two rows above | 29.7 | 26.1 |
| `KeyPrefetcher` prefetches its lookups in groups, as `Applier` does. It had 5% of the real profile | Not measured | |
| Together | 100 | 92.4 |

The freed cells do not count as used memory. They are at most 1/256 of a class.

## What failed

| Option | Result |
| --- | --- |
| The evictor prefetches its next eight victims, and their index entries | 9.7 before, 9.8 after. Removed |
| An LZ4 compressor in Java for short inputs, without the JNI call and the clearing of a 16 KiB table | In one run, 1.3 us instead of 0.8 for a delta, and 3.7 instead of 3.0 for a record. No faster on text |
| Appending each update to a delta as its own compressed block | Not built. By estimate it saves 8%, but repeated headers and fields take 30% more memory, which the cleaner pays for |
| Compressing a delta's values singly, so that a merge needs no decompression | Not built. Each checkpoint would compress the delta again, which is the common case outside a catch-up |

**My wrong guess** was that overlapping the index's cache misses would remove most of their cost. The directory's batched search still takes 8 of the 11.5 points that the single searches took, and loading the leaves 6 of 8.
The directory is on ZGC's heap, which has no huge pages here, so I suspect TLB misses. I did not measure them.

An apply searches the index only once, unless `KeyPrefetcher` has examined it. Nothing is compressed again unchanged: the cleaner copies a record that has no delta, and a checkpoint copies a compressed delta.
But each update compresses the earlier fields of its delta again.

## Open

- The profile is flat after LZ4, which has a quarter of the benchmark's time. The large steps left are more shard threads, or merging and compressing the cleaner's records on other threads.
- A directory in huge pages, or with shorter elements.
