# 1025. Writes after a cut of all sites took the space of the remaining imports

State: fixed

Found by a model tester, who read the fix of [bug 995](995-catch-up-refuses-local-writes.md). No release had it.

**How it showed.** In the simulator, with a model of the journals' segments. Three sites with queue disks below `queue.max_size` were all cut off, and wrote until `QUEUE_FULL`. The load continued after the heal, over slow links.
All disks filled, and no site imported or took a write again, as in [bug 260](260-full-sites-wait-for-each-other.md).

| Bytes on disk per logged byte | Imports always count | They never count | Now |
| --- | --- | --- | --- |
| 1.0 | Recovered in 3 of 3 cases | 3 of 3 | Not run |
| 1.2 | 2 of 2 | 0 of 2 | 2 of 2 |
| 1.4 | 1 of 1 | 0 of 1 | 2 of 2 |

**Cause.** While imports count towards the backlog, a log of one of n sites peaks at (n - 1)/n of the disk, and the rest covers padding and partly trimmed segments. Without them, each exported write admits a new one, and the peak is the whole disk.

**Fix.** `BacklogLimit` excludes imports only while a reachable site has no backlog of its own. That site can trim, and so import this one's. This holds when one site returns to others that have reached each other.

**Cost.** After a cut of all sites, or between two, writes are refused as in 0.2.1 until one of the other sites has sent its backlog.

**Test.** `SharedBacklogScenarioTest`. It was not run on separate processes.
