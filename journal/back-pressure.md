# Back pressure

Two faults of 0.1.0 had one root: work was admitted without counting what it holds, or who has to apply it. All figures are single
runs on a shared 32-core machine with a load average of 60 to 350, so rates are indicative. The load came from a small program on the Java client.

## Memory

Eight clients with 500 updates of 16 bytes in flight, on 32 records of 1 MB, ended both nodes of a site with `OutOfMemoryError` within 4 s.
Each pending write kept its resulting record, and admission counted its delta. Reading the code found more of the kind:

- A forwarded write kept the master's reply, with a copy of the record. A write for several sites kept its record until they had answered.
- A call that had expired was no longer counted, while a pending load or commit still held it.
- Every limit was a constant per replica or per link, whatever the heap and the number of replicas.
- One barrier could release thousands of `LATEST` reads of large records in one task, and 64 scans of a replica ran at once.
- Large forwarded records shared a connection with the statuses, and all were dropped when it was full.

| Option | Verdict |
| --- | --- |
| Keep only the last record of each key, and charge nothing more | Not built. Each update still copies the record twice, so nothing would bound the time of a pass |
| An overlay of deltas | Not built. It makes such updates cheap, but changes the hot path for a rare load |
| One budget for the node | Not built. It needs atomics, and a replica that stops could leak its part |
| **A fixed share per replica, and a charge for the whole record** | Built. A busy replica cannot use an idle one's share |
| Refuse at the limit | Not built. A short shortage would become errors |
| **Wait in arrival order, and refuse after 400 ms** | Built |

The same load now gets 77,642 acknowledgements and 33,057 refusals in 12 s, and no other outcome. With two sites, remote updates, remote
`LATEST` reads, remote writes of 1 MB, and moves in both directions ended no node either. About a fifth of those reads and moves
ran into their 2 s timeout instead of being refused.

## A standby that applies less than its leader appends

My first attempt, 80,000 updates/s on four partitions with a 256 MB cache, showed nothing: the busy leaders accepted only 30,000/s.
The fault needs a standby that is slower than its leader. With one partition, a 600 MB log, a 32 MB history and a bulk load:

| | 0.1.0 | Throttle | Throttle and log limit |
| --- | --- | --- | --- |
| A 2 s freeze of the standby, and a kill of the leader 33 s later: the longest gap | 14.6 s | 4.4 s | 2.0 s |
| Acknowledged in 50 s; `QUEUE_FULL` | 360,000; 1,320,000 | 851,000; 621,000 | 634,000; 0 |
| Copies | One of 17 s, and a second that had not ended | One, of 12 s | None |
| Entries to apply at the failover | 1,435, in 8.6 s | 0 | 1 |
| Then 80,000 updates/s, with the standby stopped 70 ms of every 100: the longest gap | 39.7 s, to the end of the run | 0.7 s; 3.2 s | Not run |

The last column's run was stalled for its first 5 s, while two other clusters started. Its freeze therefore built no backlog.

- **The copy was doomed from its start.** After a freeze, the heartbeat that starts a copy is as old as the freeze. Its target had left the
  history, so no push followed, and another copy had to. A copy now takes a newer target until its first page arrives.
- **Stopping writes until the standby is current** would stop them at every rejoin. The leader instead appends three quarters of what the
  standby applies, which costs nothing if the standby is fast.
- **An on and off throttle oscillated.** At each release all waiting writes and imports followed at once. In the simulator the lag reached
  3,200 mutations at 2,000 a second. The limit now rises to 1.25 times the standby's rate, and ends when it is not reached.
- **Entries could take all of a copying standby's time.** They now get as much as the pages. A copy under overload still takes long: up to 69 s for
  400 MB with the standby stopped 70% of the time, since one page is in flight.
- **The log filled without any standby.** A checkpoint frees it about every 15 s, and the load filled it sooner. Spreading the free space over 8 s
  removed the stops, and lowers the rate at which a log that is too small takes writes.
