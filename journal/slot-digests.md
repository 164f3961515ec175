# Auditing by digests that the nodes compute

## Problem

On 55 nodes, the audit of 12 million keys took 199 s, and the scan before the next run up to 71 s. Every replica read each record in key order,
which is a random read, and sent it whole. At 400 million records that is hours. `verify` sent only 50 bytes a key, but read in the same order.

## Design

A replica reads its segments in file order and adds a 64-bit hash of each record to its slot's sum. The client repeats one command, each of which reads for at most 0.5 s, so
it sets the rate, and a client that dies leaves no work running.

**Each key must count once**, although the cleaner and checkpoints move records during the pass. A copy tolerates a repeated key; a sum does not.

| Option | Verdict |
| --- | --- |
| A set of all keys read | 8 bytes or more for each of a partition's 3 to 8 million keys, on the heap. Not built |
| Stop the cleaner | Checkpoints move records too, and a slow client would fill the disk. Not built |
| The log reports each entry that it replaces, and the pass remembers those behind its position | Chosen. Memory follows the moves |

**Equal replicas can be equally wrong**, so the benchmark needs the expected digest.

| Option | Verdict |
| --- | --- |
| Nodes check the benchmark's value format | Puts the benchmark into the server, and cannot show that the last write is visible. Not built |
| Read one replica whole, and compare the others by digest | 800 GB over the network. Not built |
| Make each value a function of its key, field and write ID, and track each field's newest acknowledged write | Chosen. 136 bytes for each changed record, and 2.1 to 2.3 us to compute a record again |

That is stronger than before, when only the sampled keys had each field compared with its writes. A key with a write of unknown outcome is read once, checked as before, and then expected.
The scan before a run uses the same digests, against the loaded records plus a state file of the changed ones. The file needs no trust: a slot that does not match is scanned.

## Results

One site, two replicas of 1 million records, caches a quarter of the data. Single runs on a shared machine with a load average of 60 to 130.

| | Before | After |
| --- | --- | --- |
| `verify` at an unlimited rate, old client and new on the same nodes | 19.5 s | 3.7 s, with the client's start |
| The nodes' CPU time for it | 40.8 s | 10.5 s |
| The benchmark's audit; its scan before a run | Not timed | 4.7 s; 2.9 to 3.5 s |
| Slots that the audit scanned, in seven consecutive runs | All | None |

At 5 us a record, a node with 11 million records needs 55 s of CPU, spread over its shards, and a generator with 17 million needs 37 s, spread over its cores. **That is computed, not run.**
CPU is thus the limit here, not the disk: a shard reads about 240 MB/s, with one read in flight for each replica.

## Wrong at first

- For a key with an unknown write, I kept the acknowledged contents if the newest acknowledged version was the stored one. But an unknown write below that version may have committed.
  The test with failing writes scanned 19 slots. The rule now counts the commits.
- The digests bypassed the refusal of scans during a restore, so `verify` could have passed a half-restored cluster. I found it by reading.

## What remains

**`verify` under heavy writes gains nothing.** Replicas read a key at different times, so a write makes its slot differ, and at 150,000 writes/s every slot is written nine times a second.
It gives up on the digests once a partition has had more writes than slots. Leaving out the records above a common cursor does not help: a replica that read the older version has that in its sum.
Digests of single pages, read at all replicas at once, should mostly match, but keep the random reads. Not built.

An audit that throws used to lose the run's histograms. It now fails the run and keeps them.
