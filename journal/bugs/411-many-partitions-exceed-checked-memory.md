# 411. With hundreds of partitions, a node uses gigabytes more memory than it checks at its start

State: fixed

A model tester found it.

**How it showed.** With 256 partitions and values of 32 bytes to 16 KB, a storage node had 5,446 MiB resident. Its cache and heap, the sum that it checks against a container's limit, were 2,176 MiB.

**Cause.** Each replica had a page of 256 KiB for each size class in use, three write buffers, and arrays for all slots.

**Fix.** These [follow the replica's size](../store-costs.md#many-partitions). The same load leaves 2,183 MiB resident. Each replica's minimum cache of 1 MiB and its partly filled pages are still outside the checked sum.

**Test.** `StoreEngineTest.manyPartitionsTakeLittleMemoryBeyondTheirRecords`.
