# 206. A log with 65,000 untrimmed epochs cannot be opened again

State: open

A model tester (queue) suspected it from reading. A unit test confirms the size; it was not run on a cluster.

**Cause.** A ledger chain has 16 bytes for each untrimmed epoch that has an entry, and ZooKeeper refuses a request of 1 MB. Only a leader trims, so a log that cannot be opened stays so. No data is lost.

It takes one failover after another, with no trim meanwhile. At the longest back-off of 3 s, that is 54 hours at a site that is also cut off from all others.

**Why it is open.** A denser encoding would only raise the limit. Removing it takes a chain in several ZooKeeper nodes, with a new format and a transaction in place of the compare-and-set. That was not attempted.

**Test.** `MetadataSizeTest.chainOfManyEpochsFitsInZooKeeper` is expected to fail.
