# The benchmark's method

The generator shares 32 cores with the cluster. It must offer 2.15M operations/s and check 2.4M records a second in
about 7 cores, the client included, which leaves about 1.2 us per operation for its own work. Every timing below was
taken with a load average of 45 to 130 on those 32 cores, so it is only indicative.

## Who sends which request

A request's site depends on its user's home, homes change, and one hot key takes 6% of the reads. Options (reasoned,
not built, except the last):

| Option | Why not |
| --- | --- |
| Every thread draws globally and has a client for each site | Five times the sockets per thread, so a fifth of the batch size and five times the system calls |
| Each site draws from its own users at a fixed rate | The hottest key no longer overloads its home site, and relocations break the partition |
| One thread draws and hands requests over | A cross-core queue on 80% of the requests |
| **Every site evaluates the same hashed schedule and keeps its own requests** | Chosen. It costs five draws per request, but the offered count is exact and no thread waits for another |

Five draws per request need a cheap Zipf sampler. An alias table over all ranks costs a cache miss per draw, and
rejection-inversion needs `exp` and `log`. Ranks are therefore grouped into about 1,400 buckets (for 2M records), exact for
the first 256 ranks. A test compares the cumulative distribution with the exact one, to 0.002, for exponents from 0 to 1000.

## Checking every answer cheaply

- Each value ends in four bytes that make its CRC32C 0. That leaves the register in its initial state, so one intrinsic
  call verifies all 16 values. Decoding and checksum were 5% of the generator threads' samples against an in-memory store.
- All state of a key is one 64-byte row. Two counters in it (acknowledged commits, and writes that may have committed)
  bound the final version from both sides, so the audit checks for lost and doubly assigned versions on *every* key.
- A sampled history stores contents per version, not per read. The sample is sized by the expected number of writes.

## Decisions on the workload's meaning

- **Re-inserts.** If every insert created a key, ten minutes at peak would add 1.3M records to 2M, and memory could not
  be flat. If deleted keys waited a second, the hottest key (0.76 deletes/s, 6% of reads) would be absent about half of
  the time, and reads would be cheaper than stated. So an insert restores a deleted key if one waits, and a key waits at
  most 50 ms. At 100,000 operations/s, 490 of about 1,000 inserts were new keys; the share falls as the rate rises.
- **Record sizes are fixed per key.** Drawing a size per update would narrow the distribution towards its mean. The cost:
  an update never changes a record's length, which favours stores that update in place.
- **Only answers of a master update the known master.** An `ANY` read can show a move before the new master has applied it.
- **Classes are as strict as the evidence allows.** The write that carries a move is a remote write, and the new master's
  site is local from that acknowledgement on. 27 of 1,000,000 operations were classed as caught in a move.

## What went wrong

- **Disk bytes from `/proc/PID/io`.** The first report said 4.7 MB per write. One queue node had `wchar` of 198 MB and
  `write_bytes` of 9.6 GB, while the whole device wrote about 300 MB/s. The likely cause is that the kernel charges a whole
  large folio each time a small write dirties it. The report now reads the device's counter, which includes other processes.
- **Lag probes made the tests take 141 s.** The fake store always answered `ANY` with the previous version, so probes polled
  until their 5 s limit. With every second read stale, they take 33 s.
- **I expected the checksum to dominate. Cache misses do.** Against an in-memory store, the lookup of the user's home had
  14% of the samples, and `sendRead`, which first touches the key's row, 16%. The schedule is now evaluated in batches
  of 256, with the home lookups and the row loads in loops of their own so that the misses overlap.

## The generator's own cost

CPU time of the generator threads per operation, at 800,000 operations/s on 200,000 records. It includes JIT warm-up and an
in-memory store that copies each record (a quarter of the samples in an earlier profile). The three variants ran side by side.

| Variant | Round 2 | Round 3 |
| --- | --- | --- |
| One request at a time, ZGC | void | 3.24 us |
| Batched, ZGC | 2.51 us | 3.06 us |
| Batched, parallel collector with huge pages | 2.04 us (0.1% skipped) | 2.26 us |

Round 1 and one run of round 2 are void: the generator fell behind and skipped requests. The gain from batching (6%, in one
comparison) is within the noise. The parallel collector used 19% and 26% less; its pauses against a real cluster were not
measured, so ZGC stays. ZGC's heap is shared memory, which gets no huge pages where `shmem_enabled` is `never`, as it was here.
The budget of 1.2 us has not been shown, and needs an idle machine.

Against the real cluster at 100,000 operations/s, the samples on the generator threads were 54% client (24% in frame
decoding), 33% benchmark and 12% Netty.
