# An audit log that a flood cannot empty

**Problem.** A model tester exported 303,588 password hashes, and no node logged that, nor any 401 or 403. The few audit lines went synchronously to the process log, from a shard's thread.

## Options

| Option | Result |
| --- | --- |
| A logging library's asynchronous, rolling appender | Rejected on paper. A full queue either blocks or discards, and with one set of files, anyone without a token can rotate an export's line away |
| Refusing requests while the log cannot be written | Rejected on paper: a stalled disk would stop reads. A metric and an alert report the failure instead |
| A client declares "this is an export" | Rejected: a thief would not. An export is logged as what the node sees, a scan with its number of records |
| **Five streams, in which an event is either queued or counted** | Chosen |

The streams follow who can cause their events: anyone, any identity, a reader, an audited identity, an admin. Each has its own 8 MiB of memory and its own files.
An event without room, or beyond its group's budget of lines, increments a counter. So a flood loses detail but never the count, and that one mechanism also turns a scan's pages into a few lines.
A fixed summary interval was wrong either way: a second gives a permanent feed 86,400 lines a day, and a minute delays the size of a short export. The interval doubles from 1 s to 60 s.

`AuditLogTest.floodsNeitherDropNorOverwriteAnExport` sends 100,000 events to each of four streams of 1 MiB, and finds every scan, denial and failure in the sums.

The events come from `AccessPolicy`'s checks, so a new request kind cannot be checked without being logged. The policy became one object per connection, with the address, and what an identity's connections share moved to `Grant`.
A denial has a reason code and not the client's message, which can name a field. With swapped arguments, that name would be a value.

## Keys under encryption

| Option | Result |
| --- | --- |
| The key's text | A stolen disk would have keys, which encryption at rest promises to hide |
| No key | "Who read this user?" has no answer |
| An encrypted log | No log shipper could read it, and retiring a master key would have to wait for the log |
| A digest under a new secret file | One more file to distribute, and it would bypass a key service |
| **A digest under the active master key** | Chosen. Retired master keys are kept for backups, so `encryption hash-keys` still finds old lines |

## Cost

One storage node with TLS and encryption, 20,000 records of ten 100-byte fields, 100,000 uniform `ANY` reads a second from one Java client. Five rounds alternated four identities, 6 s each.
The table has the node's CPU time per read, in microseconds. The machine was shared, with a load average of 73 to 99 on 32 cores. The first round included compilation, and 2,683 of its reads without limits failed.

| Identity | Round 1 | 2 | 3 | 4 | 5 | Median of 2 to 5 |
| --- | --- | --- | --- | --- | --- | --- |
| No limits | 10.43 | 5.03 | 4.45 | 4.63 | 5.70 | 4.8 |
| Two key prefixes | 8.27 | 5.20 | 4.67 | 5.07 | 4.88 | 5.0 |
| Three allowed fields | 7.00 | 6.18 | 6.58 | 6.73 | 5.85 | 6.4 |
| `--audit-access` | 8.75 | 7.53 | 7.05 | 7.05 | 6.23 | 7.1 |

The prefixes' cost is within the noise. The audited reads wrote 741 MB, or 247 bytes each, so the writer kept up, and the default 64 MiB held under 3 s of them.
An identity without limits stays on the path that allocates nothing, which tests one more flag. That was not measured against the earlier build, and neither were HTTP and Redis.
