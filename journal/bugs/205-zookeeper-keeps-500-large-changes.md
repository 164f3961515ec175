# 205. ZooKeeper's last 500 changes can fill a queue node's heap

State: fixed

A model tester (queue) suspected it from reading. A unit test showed that every large change stays in memory; no process was run out of memory.

**Cause.** ZooKeeper keeps its last 500 transactions for followers that lag, whatever their size. A placement or a ledger chain is written whole, with up to 1 MB, and a queue node has a heap of 256 MiB. ZooKeeper accepts no lower count.

**Fix.** `ZooKeeperDatabase` drops the oldest beyond 8 MiB of values. A follower that needs one gets a snapshot, as one does that lags by more than 500.

**Test.** `MetadataSizeTest.keepsOnlyTheLastMegabytesOfTransactionsInMemory`.
