# The Java client's CPU per read

## Problem

The benchmark's generator needed 8.7 cores for 2,150,000 operations/s, and fell behind. It must keep up without checking any less.

## Profile

One generator thread at 175,000 operations/s of `peak.toml` on one site, on a busy machine, with async-profiler: 3.8 us an operation.

| Work | Share |
| --- | --- |
| Socket reads and writes | 13% |
| Checking records, mostly cache misses on the key table | 18% |
| The future: its completion, its callback, and a lambda that the VM allocates | 11% |
| Multi-reads, with an array for each record, apart from the checks | 10% |
| Finding the call of a reply, which has left the CPU's cache | 4.5% |
| Writes | 9% |
| Two clock readings | 3% |

## Change

`getBorrowed` and `getAllBorrowed` take a callback. No caller then sees the call, so the client reuses it, the last one first. A single read is encoded without a frame object.
Each record is copied once, from the thread's receive buffer into one reused array. The generator reuses its callbacks too, and checks each record of a multi-read on arrival.

Alternately, three runs of 15 s each. Each figure is the generator's cores in 5 s, at one decimal:

| Before | After |
| --- | --- |
| 0.7, 0.7, 0.7 | 0.6, 0.6, 0.6 |
| 0.5, 0.8, 0.7 | 0.5, 0.6, 0.5 |
| 0.6, 0.7, 0.6 | 0.5, 0.6, 0.6 |

That is 15%. The parts were not timed apart. At five sites and 1,000,000/s on an idle machine, single runs on different hosts took 5.6 cores before, and 5.4 and 4.9 after. There each of nine threads sends only 90 requests per
tick, so wake-ups and small writes weigh more, and the servers' fence rounds had added to them.

## What still allocates

- **One `VersionedRecord` of 32 bytes per read.** Reusing it would make a reference that a callback has kept show another user's record, instead of throwing.
- A multi-read's frame objects, and a session's token and options.

## Not built

| Option | Why not |
| --- | --- |
| Each generator thread serves all sites, so that the threads are equally busy and no request is drawn five times | Five times as many connections, with a fifth of the batch each, would change the servers' job |
| Decode in the receive buffer, without a copy | The copy is 1.6%, and every user of a record would need a second accessor |
| Touch the calls and the key rows of all replies in a buffer first | Perhaps 7%, but the client's interface would need a hook for it |
