# 202. A site whose journals have filled never accepts writes again

State: fixed

A model tester (queue) saw it once on each of two builds. It was then shown on separate processes, with three queue disks of 200 MiB and the default `queue.max_size`.

**How it showed.** One of two sites was down, and the other wrote until its disks were full. All three queue nodes exited, and did so again at each start. The site accepted no write in the 120 s after the other's return.

**Cause.** Only `queue.max_size` limited a log. Freeing space takes a leader, which takes a fence and an entry in the journals, and a write to ZooKeeper. A half-written spare segment also kept the disk's last blocks.

**Fix.** A journal leaves 16 MiB free, and truncates a spare that it could not finish. Its two spare segments are now a reserve. A node reports when it cannot replace the first (`QueueSpace.LOW`) or the second (`CRITICAL`).

| Space of a majority | Leaders |
| --- | --- |
| `LOW` | Treat the log as full: writes get `QUEUE_FULL`, and reads add no entry. They ask for checkpoints, and trim all that one other site has checkpointed |
| `CRITICAL` | Also pause imports |

Imports go on at `LOW`, because two full sites can free their logs only by importing each other's. The reclaimer then also rewrites any segment that is less than half live.
Comparing `queue.max_size` with the disk's size was rejected: the limit is uncompressed, and the disk may be shared or grow.

On separate processes the site now refuses writes, survives a kill of all its nodes while it is full, and accepted writes 38 s after the other site's start. Sites that are all full were [bug 260](260-full-sites-wait-for-each-other.md), and empty entries in the reserve [bug 261](261-empty-entries-use-reserve.md).

**Limits.** Other programs can still take ZooKeeper's space, and journals that an earlier build has filled have no reserve. Both need more space, as before.

**Cost.** `queue_ledger_protocol` is 2. Up to 112 MiB of a disk take no client's write. At `LOW`, feeds and lagging replicas lose their retention, and need a snapshot or a copy.

**Tests.** `DiskSpaceTest.reportsTheSpaceOfAMajorityBeforeItsJournalsAreFull` and `QueueSpaceScenarioTest`.
