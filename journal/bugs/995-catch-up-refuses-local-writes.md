# 995. A catch-up made its site refuse writes

State: fixed

Found in [a run on separate machines](../target-shape.md#the-quarter-again-with-six-threads).

**How it showed.** From 25 to 67 s after a cut of 20 minutes had healed, the returning site refused 80,760 writes with `QUEUE_FULL`. Its logs were below `queue.max_size`, as far as the disks' use shows.

**Cause.** A returning site imports while it still sends its own writes of the cut. The imports lie behind those in the log, and cannot be trimmed before them. The simulator showed two ways to a refusal:

1. The limit of [bug 260](260-full-sites-wait-for-each-other.md), a fifth of the queue's disks at five sites, counted everything from the first unsent write, imports included. This is the probable cause of that run, by arithmetic: a fifth of its disks was about 5 GB,
   the cut left 2.5 GB of own writes, and imports added up to 157 MB/s. The run recorded no cause.
2. A replay paused only for its own site's checkpoint, so it also filled a log that waited for another site's. Only a copy paused at a nearly full log.

**Fix.** `BacklogLimit` subtracts the imports that this leader has applied, [while another site has no backlog](1025-writes-take-the-space-of-imports.md). `CatchUpLimiter` pauses a replay's backlog while the log is nearly full. The origins' live traffic is still imported (X7).

Sites whose logs are all full must import from each other to trim. So a pause ends after 10 s in which the unsent writes have not become fewer, and the next one starts 40 s later at the earliest.

| Rejected | Why |
| --- | --- |
| Pausing the catch-up at the backlog's limit | It would delay a catch-up although the disks have space |
| Pausing from the extended retention on, if the last trim ended at an unsent write | Built first. Between two trims the log grew from 87 to 111% of its limit in the simulator |
| Deciding once per tick | The simulator imported 1.9 MB between two ticks |

**Cost.** Sites that are all nearly full at a heal start to recover 10 s later. A catch-up whose log is nearly full advances at the speed of the site's export.

**Limits.** A new leader counts its predecessor's imports ([bug 1026](1026-new-leader-counts-earlier-imports.md)). Live traffic alone can still fill a log whose export lasts long enough. Disks that hold less than `queue.max_size` still fill, because their reserve is for imports. The run on separate machines was not repeated.

**Tests.** `ReturningSiteScenarioTest`. Before the fix, `importsDoNotCountTowardsTheBacklogLimit` and `catchUpPausesBeforeTheLogIsFull` got `QUEUE_FULL`. In the latter the log now peaks at 95% of its limit. Without the pause's timeout, `sitesWithFullLogsDoNotWaitForEachOther` fails.

Three sites of real processes did not reproduce it, with a cut of 85 s at 4,000 writes/s, 220 MiB of log and a slow link from the returning site. With and without the fix, the log peaked at 96% and the catch-up took 45 s.
