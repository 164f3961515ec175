# 275. Each handover failed the readiness probes of several nodes

State: fixed

Seen by a model tester of cuts between nodes.

**How it showed.** For up to about 150 ms of a handover, every node with a replica of that partition answered `/health/ready` with 503, three of four at once. A balancer that acts on one probe could be left with no node.

**Cause.** A node is ready only while its partitions have leaders, and there is none between the old leader's end and the new one's announcement. Requests are held meanwhile, and do not fail.

**Fix.** A probe that finds the node not ready while a partition has no leader checks again for up to 400 ms. Each answer is still true when it is sent.

**Cost.** During a failover or a start, the 503 takes 400 ms. The `ready` of `/v1/status` and of the metrics still shows the gap.

**Test.** `HttpApiTest.readinessProbeWaitsOutAHandoverButNotALastingLackOfALeader`. On real processes, 43 of 17,365 probes of one node failed while the other restarted three times, and 0 of 14,739 with the fix.
