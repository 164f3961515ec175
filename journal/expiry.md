# Expiry of records

Sessions, reset tokens and lockouts needed a sweeper of their own. Expiry had to add no bytes to other records, keep the
client of 0.1.0 working, and survive a clock that jumps. The options without figures were rejected by reasoning, and not built.

## Where the time is stored

| Option | Result |
| --- | --- |
| A longer header | Every record pays 8 bytes, and the old client reads fields at a fixed offset |
| A reserved field | The old client, exports and `HGETALL` would show it |
| A header flag, and 8 bytes after the fields | **Chosen.** A cursor stops at the last field. Finding the time walks the directory, but only if the flag is set |

A delta with an expiry time would have changed the merger, the patching of cached records, the store's deltas and outlines, and every feed
consumer. Instead, any mutation to or from a version with an expiry time has the whole record. So extending a session replicates
all of it, and reads it if it is not cached. If large expiring records matter, start here.

## Finding expired records

| Option | Result |
| --- | --- |
| The time in the key index, and a periodic walk | One expiring record makes the walk visit all keys |
| A heap ordered by time | Each extension moves an entry, or leaves a stale one |
| A table of only the expiring keys, with a lower bound for each 16 | **Chosen.** It reuses the cache's cells, and is rebuilt from the summaries |

With 2 million keys of 44 bytes that expire at random over 30 minutes, the table took 160 bytes a key; I had guessed 115. Finding and removing
took 7.6 µs of CPU a key, on a loaded machine. 32 bytes a key stay allocated after they have expired.

On two local sites with two partitions, 200,000 records of 500 bytes with one expiry time were deleted within 24 s of it, after a restart of the
cluster and with no request. That is the limit of 200 a tick, about 4,000 a second per partition. The effect of that on other requests' latency was not measured.

## The clock

| Option | Result |
| --- | --- |
| The master's wall clock | One step deletes every session |
| A pause after a detected step | It only delays that, and misses a node that starts with a wrong clock |
| The median of the peers' clocks | Handles one wrong node, but not a time server that steps all of them |
| A limit on the clock's rate | Handles that, but not a wrong start |
| Both (E4, E5) | **Chosen.** The readings are in the pings that replicas already send |

Backward errors matter too: a time to live that starts on a clock that is a year behind ends when the clock is corrected. So the start uses an upper
estimate of the time, and the delete a lower one. If most nodes start with a wrong clock, that looks like a long outage, and nothing protects the records.

On two local sites, one leading node was restarted under libfaketime with its clock a year ahead, and then stepped to a year behind, to the
right time, and ahead again. All 10,000 records with an hour to live stayed, and new expiry times were right to about a second.

## What the simulator found

- With two clocks, the lower median followed one that was stepped back, and nothing expired. Now the time so far decides between two medians.
- That fix read the time so far after it had advanced the tick, so the clock ran at 0.9. A scripted scenario found it.
- A forwarded `LATEST` read is answered from the local copy, which can be newer than the version that the master confirmed, and already expired: 1 seed in 2,000.
  It now asks again.
- A delete whose record moved while it waited was forwarded to the new master. It now fails.

The check was wrong in two ways. It bounded lateness after a step, although a node that cannot tell which clock is wrong is meant to be late; the scripted
scenarios check lateness now. And after a suspension it omitted the readings' time in transit.

10,000 seeds with `-Dsimulator.expiryProbability=1` pass. Each of these bugs was planted alone:

| Planted bug | Failing seeds of 300 |
| --- | --- |
| A write ignores the expiry time | 138 |
| A write ignores that of an uncommitted version | 71 |
| A condition fails on an expired record | 16 |
| The delete has no version condition | 9 |
| A `LATEST` read ignores the expiry time | 95 |
| A forwarded `LATEST` read does not ask again | 0. With past expiry times added to the workload, 5 of 1,000 |
| A standby does not hide | 104 |
| No search for expired records | 101 |
| A delta removes an expiry time | 82 |
| An expiry time is set on an outline | 15 |
| Records expire by the raw wall clock | 2 |
| A time to live starts on the raw wall clock | 7 |

`lineal check --scenario expiry --sites 3 --rate 300 --duration 10 --seed 1` passed, with 504 records, 1,181 reads before their expiry and 1,120 after. It steps no clock.

## A pong for an earlier process

Seed 1190743, one of 100,000, updated a record 2.5 s after its expiry, with no clock stepped. A node had rebooted during a cut. At the heal it got
two pongs that were 10 s old and answered its previous process. Its new monotonic clock happened to be within a second of their send times,
so they passed as current readings, and outvoted its own clock. I first suspected the leader's check of a pending version, which was right.

A ping now carries its send time XOR the replica's random start ID, so another process's pong has a nonsensical round trip and is ignored.
A field for the start ID would have done the same with a format change. `SiteContactsTest` fails without it, and the seed passes.

## Side effects

- `verify` reads a key again when its copies differ, and a hidden record would have looked like a conflict. The reply is marked, and `verify` then takes the digest from a scan.
- An identity with excluded fields could have erased them with an expiry time, so that is refused like a delete.
- The column is `lineal_expires_at`, because users' files often have a field `expires_at`. It is last, so that no column moves.
