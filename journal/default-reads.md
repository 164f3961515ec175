# Confirming remote reads in batches

## Problem

A read that names no level is `LATEST`. In `default-reads.toml`, 30% of the reads are of records that another site masters. Each was
forwarded: the master decoded it, created a call, found the record, copied it, and returned its header. In 0.2.1 that workload took 1.28 times the cores of `peak.toml`.

## Options

| Option | Verdict |
| --- | --- |
| The master returns its last sequence, and the batch waits until the cursor covers it | Not built. Every read would wait for a commit at the master and an import commit here, about 20 ms of the 25 that the limit allows. A stalled disk at either site would stall all of them |
| One message with all keys of the batch | Not built. It saves messages, but the master still finds each record, from its disk if need be |
| The master returns hashes of the keys that it has changed since the asker's cursor | Not built. The cursor is a round trip old, so each reply would have about 500 hashes, for 4 to 6 reads |
| The same, but only those since its last reply to that site | **Chosen.** Each hash crosses each link once. After a lost reply, the asker sees the gap, and waits for its cursor to pass it |

Readers of a changed key must wait for the import, not be forwarded: with Zipf keys, several percent of the reads meet a recent write, and a second round trip
would set the p99.

## Why it is safe

Let the local record have version v and name site A. Only A can order v + 1. If that had been ordered when the read arrived, then its
sequence is at most A's last one when A answers, since the request was sent later, and a fence check proves that A's leader was current. So either the cursor covers it, or
its key's hash is in a reply. A needs to know nothing about the key.

| Case | What covers it |
| --- | --- |
| A has handed the record on | The move is A's mutation of that key. Once it is imported, the record names another site, and the read is forwarded |
| The record is moving to A, which does not know yet | A has ordered nothing, so v is the latest. A forward would have waited |
| A write of unknown outcome | Uncommitted mutations are listed too, so none appears after the read |
| An absent key | Its insert record names A. The memberships are equal, and the cursor covers the inserts of earlier insert sites |
| A takeover, a rebuild or a purge lets another site write a record that names A | Each changes the membership. Its hash must be equal at both sites when the read is answered, and the asker's cursor must cover A's from after that change. Inherited records and released tombstones are forwarded |
| The asker was replaced, and has missed a takeover | It sends only within 8 s of a commit, as for a forward (K2) |
| Expiry | The reply has the master's clock. A record that either clock finds expired is forwarded, so that its delete commits first |
| A new leader at A reuses uncommitted sequences | The asker forgets the hashes |

A read in a refused batch takes two round trips. So reads are batched only after a reply that makes a confirmation likely. Until then they are forwarded, and
an empty batch probes.

## Evidence

The simulator's ordinary reads are too sparse to be batched often. A third of its seeds now read each written key at every other site, at the moment of the acknowledgement. Each
guard was then removed in turn, with those reads in every seed:

| Guard removed | Seeds of 300 that fail | `ReadBatchScenarioTest` |
| --- | --- | --- |
| The wait for a changed key | 123 | 3 tests fail |
| Expiry (with expiry in every seed) | 47 | 1 |
| The gap after a lost reply | 19 | 1 |
| The record still names the site | 9 | 1 |
| Equal memberships (with prefixes in every seed) | 6 | 1 |
| The fence check at the master | 0 | 1 |
| The cursor after the last change of membership | 0 | 0 |
| Released tombstones and earlier insert sites | 0 | 0 |

The last two overlap, and I found no run that needs either alone. They stay, because each costs one comparison.

With all guards, 3,000 further seeds had no stale `LATEST` read: 1,000 with takeovers, 1,000 with purges and prefixes, 500 with rebuilds and 500 with both takeovers and rebuilds.
Three of them failed at a standby, with imports by reference. The one that I traced was bug 400.

## Cost

On five sites and an idle 32-core machine, `default-reads.toml` took 12.4 server cores at 600,000 operations/s. Remote reads took the round trip plus 10.5 ms at the median, and
plus 22 ms at p99. `peak.toml` took 13.1 cores with a slightly older build, and 11.7 with a slightly newer one, on hosts that differ by 15%. So these single runs suggest a ratio near 1, and do not measure it.

A profile of three sites at 80,000 operations/s, on a busy machine, gives the cost per remote read:

| Work | us |
| --- | --- |
| Creating its call, and joining a batch | 0.7 |
| The batch's two messages, at both sites, with about 4 reads in each | 1.2 |
| Hashing the key, the second lookup, and the reply with its copy of the record | 2.2 |

That was about 6% of the shards' time. Parking these reads without a `Call` might save a quarter of it. It was not built, because the call brings the memory limit, the
deadline, the report of slow requests and the fallback with it.

A batch is per partition and site. With hundreds of partitions most have one read, and then save only the master's lookup. The ring of hashes starts at 128 elements for that case, and grows to 8,192.

The median is mostly waiting: for the local fence check, for the batch (up to 2 ms), for the delayed writes between sites in each direction, and in the WAN proxy.
