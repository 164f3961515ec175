# CPU and allocation on the request path

`dense-site.toml` needs 40,000 operations/s per server core in a small heap, and reached 35,000 to 37,000. A node
allocated 280 MB/s at 190,000 operations/s. These changes remove work without changing a behaviour or a format.

## Method

**All figures are indicative.** Each build had one run per workload on a shared machine, and the last build had the
quietest one, so the totals of samples show no gain by themselves. The changes were profiled together; each one's effect
is the samples under its own frames, in the shard threads of two storage nodes (async-profiler).

- Dense: one site, 500,000 records, 128 MiB of cache, 50,000 operations/s. The first run refused 1.6% of them.
- Peak: three sites, 100,000 records, 120,000 operations/s, of which two nodes serve about 40,000.
- CPU: 14 s at one sample per 500 us, which is 700,000 dense or 560,000 peak operations. Allocation: 6 s.
- Loops: the best of 15 rounds with warm CPU caches and the nodes' compiler options, three alternating processes each.

## Changes

| Change | Dense samples | Peak samples | Other effects (bytes are per dense operation) |
| --- | --- | --- | --- |
| `FieldMerger` finds runs of unchanged fields in one pass and copies each whole; `DeltaTable` merges into a reused buffer | 1,080 to 521 | 205 to 78 | The runs: 800-870 to 490-570 ns in a loop. The buffer: 1,080 to 350 bytes |
| `PendingCalls` and `PendingRequests` use intrusive lists, not hash sets | 1,005 to 79 | 312 to 46 | 63 bytes to 0 |
| `ReplicaRunner` creates its method reference once | 248 to 17 | 344 to 31 | 30 bytes to 3 |
| `PagedBuffer` copies through `ByteBuffer` views (samples in `Array.getLength`) | 773 to 63 | 391 to 0 | A read of 32 bytes: 24-27 to 7-11 ns in a loop |
| The slot's CRC takes four bytes a step | 217 to 82 | 100 to 36 | A key of 19 bytes: 68-74 to 29-31 ns in a loop |
| A call keeps its `CallBudget` account | 117 to 42 | 157 to 10 | |
| `RecentWrites` has 32-bit links | 619 to 507 | 243 to 122 | 72 to 56 bytes of heap per entry, by calculation |
| An update merges from the read buffer, not from a copy | Not separable | Not separable | 89 bytes to 0 |
| All shard work | 38,676 to 32,615 | 19,923 to 12,611 | 3,440 to 2,400 bytes; peak 2,170 to 1,900 |

Unchanged code shows the noise: kernel samples fell by 13% in the dense runs and by 22% in the peak runs.

`-XX:PerMethodTrapLimit=0` disables the intrinsics behind capturing lambdas and `MemorySegment.copy` of an array, so each
is a call into the VM. Together they took 4 to 5% of shard CPU. Lambdas still take 1.3 to 1.5%.

The dense samples under `PagedBuffer` rose from 1,851 to 3,040, while those of `KeyIndex.findTargetLeaf` fell from 2,390
to 330. The likely cause is that the profiler now attributes the same CPU cache misses to another frame.

## What did not help

- **`MemorySegment.ofArray` in `PagedBuffer`.** It avoids the call into the VM, but escape analysis did not remove the
  segment: 1,020 more bytes per dense operation.
- **A byte loop in `FieldCursor.compareName`.** A merge took 370-500 ns instead of 420-520, which is within the noise.

## Left as it is

- Requests are still tracked twice. `PendingRequests` answers for a replica that has failed, whose own state cannot be
  trusted, and with the lists both together take under 0.4% of shard CPU.
- An entry is copied in `LogEntry.create`, the queue's `EntryCodec`, `StoredEntry`, `MessageCodec` (twice) and
  `PeerFrame`. These are 23% of the remaining dense allocation, but none took 1% of its CPU. Removing them needs slices
  or shared buffers in the interfaces of the log and the transport.
- The `ForwardingStore` wrappers took about 0.5% of peak CPU. The cost of `find` is in the index below them.
