# The commit path

## Problem

A crash between a local commit and its publication leaves writes that only the master has. The
requirements forbid that, and ask for 150,000 writes/s with a 20 ms p99.

## Options

| Option | Verdict |
| --- | --- |
| Commit locally, publish from an outbox | Two durable writes, and a destroyed storage disk loses its unpublished tail. Rejected without building. |
| One log per site for all partitions | One writer per site, so one node would see every write. Rejected without building. |
| One log per storage node, shared by its partitions | Fewest appends, but a partition cannot move alone, and its history spans logs. Not built. |
| One log per partition; the append is the commit | Chosen. |

The leader of a partition orders a write, appends it, and only after the queue's majority fsync
applies, exports and acknowledges it. The store has no write-ahead log. So there is no window in
which a write is committed and not published.

## Appends per second

Earlier measurements put BookKeeper at 3.2 cores per site for 5,000 appends/s, nearly independent of
their size. One log per partition is affordable only if entries are full. Three rules were weighed,
by arithmetic:

| Rule | Appends/s per log at peak | A lone write waits |
| --- | --- | --- |
| Append whenever none is in flight | about 700 (1 / commit time): 9 cores for 20 logs | 0 |
| Fixed 4 ms interval | 250 | up to 4 ms, so a sequential client gets 250 writes/s |
| Pause 0.25 ms per item of the previous entry after the first, 4 ms at most | 250 | 0 |

The third is built (`Appender`). A `LATEST` read counts as an item and shares the entry's commit, so
it needs no append of its own.

Measured, both constants were too low. At 100,000 operations/s a log gets 2 items per millisecond, so a
pause of 0.25 ms per item never grew, and the queue cost 4.1 cores, more than at ten times the rate.
They are now 0.67 ms per item and 6 ms (`cpu-placement.md`).

## What a mutation looks like

One encoding serves the log, the standby feed, the streams and copies. The master encodes it once;
everyone else copies bytes. An update carries only its changed fields. A record's directory precedes
its values, so an update that keeps its value lengths touches a few cache lines and is patched in
the store without rewriting the record.

## Write IDs

Remembering every write ID at every replica would be 1.5 million hash inserts per second at peak.
Only a master answers a retry, and a move carries its key's recent IDs. So a replica remembers only
its own site's mutations and moves, which is about a fifth of that.

IDs are not in checkpoints. A checkpoint takes effect no sooner than 11 s after its position, when
every earlier ID has expired, and replay restores the rest. That removed a stored format. It costs a
minimum of 11 s between checkpoints.

## Order of one client's writes

The first design ordered writes to one key per connection, in the server, with one forwarded at a time.
A connection is multiplexed, so that would hold unrelated users of a hot key to one write per WAN
round trip. The order is kept in the client instead, per session.
