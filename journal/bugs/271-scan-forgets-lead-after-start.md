# 271. `SCAN` forgot a partition that a node had led directly after its start

State: fixed

A model tester of the clients suspected it from reading the fix of [bug 37](037-cluster-scan-misses-keys.md). It was shown in a unit test, not on real processes.

**How it showed.** A node led a partition in its first minute, before the preferred leader did, and then handed it over. Its port no longer covered that partition, although another node can have listed it there.
A client with that topology would miss the keys.

**Cause.** `ScanCoverage` ignored such leads, so that a new cluster returns each key once. That also applied to a restarted node or site.

**Fix.** A lead is ignored only while the partition has no record.

Rejected on paper: counting every lead, after which a new cluster would repeat keys with no fault at all. And letting the node that serves a topology cover the partition, which fails if that node is not listed itself.

**What remains.** A client that reads the topology while a new cluster is still empty and not at its preferred leaders, and never again. Leads are sampled every 500 ms, so a shorter one can be missed too.

**Cost.** After the restart of a whole site, a scan of all masters can repeat keys, as it does after a rolling restart.

**Test.** `ScanCoverageTest`.
