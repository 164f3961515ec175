# 206. A log with 65,000 untrimmed epochs cannot be opened again

State: partly fixed

A model tester (queue) suspected it from reading. A test with a real queue node confirmed that ZooKeeper refuses such a chain; it was not run on a cluster.

**Cause.** A ledger chain had 16 bytes for each untrimmed epoch that has an entry, and ZooKeeper refuses a request of 1 MB. Only a leader trims, so a log that cannot be opened stays so. No data is lost.

It takes one failover after another, with no trim meanwhile. At the longest back-off of 3 s, that was 54 hours at a site that is also cut off from all others.

**Fix.** The chain stores the compressed differences between its ledgers: about 2 bytes for an epoch of up to 100 entries. The lookup of a position, and the planner's comparison of a chain with an inventory, took time
in proportion to the square of the epochs; they no longer do.

**What stays.** The limit is now about 500,000 epochs, or 17 days of such failovers. A chain in several ZooKeeper nodes would remove it, and was not built. By reading, it would gain nothing: a queue node's index
takes about 600 bytes of heap for each ledger, so its 256 MiB are full at that number too. Refusing an open near the limit does not help either, because a trim needs a leader, and a leader needs a new epoch.

**Cost.** `queue_ledger_chain` is 2. Version 1 is read, and replaced at a log's next open or trim.

**Tests.** `MetadataSizeTest.opensALogOfManyEpochs`, with 70,000, and `readsAChainOfTheFirstVersion`. `chainOfManyEpochsFitsInZooKeeper`, now with 700,000, is expected to fail.
