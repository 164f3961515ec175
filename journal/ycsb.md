# YCSB as an outside check

The benchmark and its checks are our own. YCSB's client is not, and its `dataintegrity` option recomputes every value that it reads.

| Choice | Reason |
| --- | --- |
| One client for all threads | A service shares one. A client for each thread would measure sockets ([many-connections](many-connections.md)) |
| A new session for each write | Without one, T4 queues all threads' writes to a hot key. One for each thread would overflow after 64 keys and turn its reads into `LATEST` |
| No scan | Records are in hash slot order, so workload E would not get a key range |

Two sites with one queue node each, 20,000 records, 20,000 operations, 64 threads, and the commands of
[docs/ycsb.md](../docs/ycsb.md). One run each, in a cold JVM at a load average of 117 on 32 cores, so the rates say little.

| Workload | Operations/s | Reads verified | Failures |
| --- | --- | --- | --- |
| Load | 1,322 | | 0 |
| A | 5,219 | 10,052 | 0 |
| B | 5,727 | 18,975 | 0 |
| C | 7,536 | 20,000 | 0 |
| D | 5,028 | 18,938 | 0 |
| F | 5,085 | 20,000 | 0 |

The first attempt loaded nothing: with Zipfian keys, YCSB needs `operationcount` even to load. The workload files now set it.
The integrity check writes the same value in each update, so it finds wrong or missing data, but no stale read.
