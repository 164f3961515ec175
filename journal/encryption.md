# Encryption at rest

## The problem

A model tester found password hashes with `grep` in data files and backups. The goals: encrypt keys and values in the stores, the journals and backups with the JDK's ciphers,
for at most 5% of the CPU. At about 18 µs an operation, that is 0.9 µs.

## What a call costs

JDK 25, AES-256-GCM, `init` and `doFinal` in place, on a busy AMD EPYC with VAES. Thread CPU time in µs, one run of 0.25 s for each cell.

| JVM options | 200 bytes | 1,200 | 4,080 | 64 KiB |
| --- | --- | --- | --- | --- |
| A storage node's: ZGC, no speculation, a touched heap | 0.72 | 0.95 | 1.04 | |
| The same, with another key for each call | 1.28 | 1.52 | 1.52 | |
| The same, ChaCha20-Poly1305 | 1.27 | 1.90 | 2.46 | |
| Serial collector | 0.62 | 0.89 | | 7.4 |
| Serial collector, AES and GHASH intrinsics disabled | 6.0 | 28 | | 1,583 |
| `TieredStopAtLevel=1` | 9.2 | 44 | | 2,797 |

- The CPU's instructions are in use: 9 GB/s on long inputs. A call costs about 0.6 µs and allocates 1.1 KB, almost whatever its length. Decryption costs the same.
- Only C2 has the intrinsics. `bin/lineal` runs short commands with C1, and `JvmOptions` did so for the nodes of a small, crowded machine: 25 MB/s. A storage node with a key file now gets C2 there. `backup` and `restore` had it already.
- C2 compiles after thousands of calls, which with frames of 64 KiB would be hundreds of MB at that rate. So a process with keys first makes 20,000 short calls in the background.
- A wrong guess: the first run showed 1.3 and 2.1 µs with ZGC, and I blamed the options against speculation. It was the first touch of the heap, which a node does at its start.

## What is one ciphertext

| Option | For | Against |
| --- | --- | --- |
| **Each entry of a segment** | A cache miss reads and decrypts only its record. Damage costs one record, as before. A block that is written again has the same bytes | 0.7 µs and 16 bytes for each small delta |
| Each 4 KiB block, below `StoreFile` | About ten times fewer calls for deltas | The writer rewrites its last block with more data. That needs a new nonce, and a concurrent read of that block would fail authentication. A miss reads three times the bytes. Not built |
| CTR by file offset | No added bytes | Not authenticated, and reused files repeat the keystream |

A log entry is encrypted by the leader, after compression, once for all queue nodes. So those need no key, and their journal, catch-up and repair are unchanged.
A backup file is a stream of 64 KiB frames, whose last is shorter, so truncation is detected.

## Why no nonce repeats

1. Only an `Encryptor` encrypts. Its constructor draws a new 256-bit key from `SecureRandom`, and there is no way to make one from a stored key.
2. It throws unless each nonce is above its previous one.

So a key lives in one object of one process, and within that object no nonce repeats. Nothing depends on what a disk remembers.

| Event | Why it is safe |
| --- | --- |
| A segment file is reused | The nonce is the segment's ordinal and the entry's offset, and the ordinal is new |
| A block is written again, a failed write is repeated, or an entry is resent to a queue node | Those are the same ciphertext bytes. Nothing is encrypted again |
| A crash, after which ordinals and log positions repeat | The store or the writer has a new `Encryptor` |
| A disk image is restored or cloned, or ZooKeeper rolls back | The same. A test restores one image twice, and compares the ciphertexts of one entry |
| A manifest is overwritten | Each has its own data key |
| A master key wraps many data keys | AES Key Wrap has no nonce |

A snapshot of a process's memory that is resumed twice does repeat nonces, until its next key. Random nonces from a generator in that memory would too. The manual says so.

A data key is replaced after 64 GiB. It is one for each run of a store, and not one for each segment, because a change of key costs 0.55 µs and cache misses alternate between segments.

## Where keys are named

TiKV's and CockroachDB's bugs cluster in a separate registry of files. Here there is none. A manifest, a segment's summary, a log entry and a backup frame each start with the master key's fingerprint and their wrapped data key.
The manifest repeats each segment's, so that a damaged summary can still be rebuilt.

The fingerprint separates a wrong key from damage, before anything is decrypted. The manifest's checksum covers it, so a flipped bit there is damage and not a missing key.

## Rotation

Rewrapping the data keys would be instant, but whoever has the old master key and an old copy of a manifest could still read later entries under those data keys. Turning encryption on needs a rewrite anyway.
So there is one mechanism: a segment without the active key counts as old, and the cleaner rewrites it. Three files kept plaintext after that, and have their own rule: spare segments, an idle open segment, and the end of a longer, earlier manifest.

A ledger has one master key, which its chain names, and a new key starts a new epoch, as a relocation does. That gave three things at once:

- A node checks the chains when it joins. One with an empty disk and no key file would otherwise have written its copies in plaintext.
- A standby that lacks a key stops before it fences the leader.
- The status is exact without reading an entry. Looking at the oldest entry was the first idea, and is wrong when leaders with different keys alternate.

A journal file keeps the bytes of trimmed entries for up to a day, so `status` would have said "all encrypted" while `grep` found plaintext. The chain therefore records when a key's last ledger was trimmed, and queue nodes replace and report their older files.

## The format level

A new cluster starts at the previous level, and its first entry raises it. Waiting for that would leave the first epoch in plaintext, and at a site that starts late that epoch has other sites' records.
So a site that is created by a node with an active key gets the mark that keeps 0.2.1 out, as one with queue groups does, and encrypts from its first byte.

There is no configuration key. The file's presence needs no restart, and 0.2.1 has nothing to refuse.

## The cost in a cluster

**The goal of 5% was missed on `dense-site.toml`, in the only pair of runs.** 982ccde9 on 32 idle cores, with nothing stolen: one site, 4 partitions, 4 threads and 600 MiB of cache a node, 3 million records of `dense-site.toml`,
120,000 operations/s, 60 s of warm-up and 60 s measured. Both runs have TLS, and the first ran `encryption disable` before its load.

| | µs per operation | Storage; queue | Operations/s per core | Disk bytes per write | Local read p99, ms |
| --- | --- | --- | --- | --- | --- |
| Plaintext files | 28.27 | 23.68; 4.59 | 35,377 | 3,839 | 4.8 |
| Encrypted | 29.88 (+5.7%) | 25.20; 4.67 | 33,473 (-5.4%) | 3,904 | 5.0 |

In a profile of that workload at 30,000 operations/s on a busy machine, the cipher had 4.3% of the storage nodes' samples:

| Caller | Share of all samples |
| --- | --- |
| Cache misses decrypt | 1.41% |
| The cleaner decrypts | 1.16% |
| Records are encrypted | 0.82% |
| The cleaner encrypts records that it moves unchanged | 0.63% |
| Deltas are encrypted | 0.23% |
| Log entries, summaries and manifests | Under 0.1% |

What stands in the way is the JDK's fixed cost for each call: it builds its GHASH state again, and compares the key twice. Two options remain, neither built:

- A nonce that is stored in the entry would let the cleaner move an unchanged record without either call. That is about a quarter of the cipher's time, for 8 more bytes an entry. An entry would no longer be bound to its location, and no rotation could use it.
  It was examined again, and rejected. No nonce would repeat, but whoever can write a file could put a record's older entry in place of its current one, and a cache miss would accept it.
  By the profile it saves about one point of the 5.7. The cleaner already copies such a record without decompressing it.
- Lengths that are multiples of 256 took 0.6 to 0.7 µs, against 0.9 for 1,200 bytes. Padding to them would cost about a tenth of the disk.

[Merges that leave unchanged records in place](smooth-cleaning.md#what-stands-in-the-way) move 41 to 59% fewer of them, which by the profile is half a point. That prototype was not kept either.
JDK 25's source shows no copy to avoid: it decrypts in place.

`peak.toml` met the goal, also in one pair: 32.44 and 33.83 µs per operation (+4.3%), or 30,828 and 29,560 operations/s per core. That was 6316befc on the same kind of machine, with five sites, 4 partitions,
a million records and 400,000 operations/s, for 60 s after 50 s of warm-up.

Whether TLS costs more than in 0.2.1 is not settled. Runs on a machine with a load average of about 100, with one site at 50,000 operations/s of `peak.toml`'s mix, gave in µs per operation:

| | Plaintext: storage; queue | TLS: storage; queue |
| --- | --- | --- |
| 8485320a | 14.99; 6.60 | 16.62; 8.84 |
| This build, without encryption | 16.00; 7.30 | 17.48; 10.60 |
| 8485320a again | 12.84; 5.59 | 17.97; 8.97 |

## Tests

- `PowerLossTest` and `DiskFaultTest` also run encrypted and during rotations. The marker searches are in `EncryptionTest`, after every write of a store, in `EncryptedLogTest`, and in `EncryptionAtRestTest` with real processes. Each has a control that finds the markers.
- One site with 500,000 records rotated its key under 8,000 operations/s of `dense-site.toml`, with `feed.retention_time = 0` on a busy machine: no error, failover or violation. Its 1,344 MiB of stores took under 47 s, and the queue's files were done after 83 s.
- `check --scenario key-rotation --sites 2 --rate 200` passed with 565,997 operations, 11 faults and 28 copies.
- `check --scenario upgrade --secure`, with a key file from the start, upgraded from 0.2.1, rolled back and upgraded again. `status` said `off` until `finalize`, and then showed the plaintext shrink. My timeout ended that run before it checked its history.
- A full backup of the 500,000 records took 15.4 s of user CPU time encrypted, and 14.8 s in plaintext, in one run each.
