# An index that outgrows the cache

## Problem

In the [seventh check](fault-check.md#the-failures), a standby stayed behind for minutes: `cut-off-takeover`, seed 21002, with
`--sites 3 --secure --rate 300 --duration 20 --set storage.cache_size=4MiB`. The guess was that prefetched records evict each other.

## Cause

The same command failed in the same way at `20e0a050`, on 8 cores. Two samples of the lagging node's status, 3.4 s apart and after the traffic had ended:

| | The standby | A leader on the same node |
| --- | --- | --- |
| Index | 3,622,620 bytes | 4,026,716 |
| Deltas, at their limit | 365,804 | 367,612 |
| Record cache | **36,776** | 272,680 |
| Mutations applied | 574 | 0 |
| Misses | 14,850, or **26 per mutation** | 0 |

Each replica had 2 MiB, and its index left it the minimum of a quarter. Deltas took 70% of that, and the standby lent 23% to the leader. The remaining 7% are 36,700 bytes,
of which the cache's empty hash table takes 32,768. So the cache held about one record. The deltas were full, so every update needed its record. The prefetcher's window could
not fall below 16, so each change started 16 loads, which evicted each other.

The guess was right, but the size of the index matters only through that arithmetic: the minimum was a fraction, and the cache's own tables are not.

## Options

| Option | Result |
| --- | --- |
| A minimum record cache of 1 MiB per replica | **Chosen.** It costs less than the replica's write buffers |
| Let the window shrink to one change | **Chosen too**, for records so large that 16 exceed the minimum. With a simulated cache of two records, 1,000 changes need 5,973 calls of `load`, against 13,184 |
| Pin prefetched records until they are applied | No wasted read, but a new state in the store's contract, and a pinned record blocks eviction. Not built |
| Refuse a small `storage.cache_size` | The index grows later, so a check at the start cannot know. A node logs a warning every hour instead, and an alert fires |

## Result

With both changes, the same command had no lagging standby, and ran through the takeover and the rebuild. It still failed P26, on four writes that got `OVERLOADED` just after the takeover.
That is one run. `OversizedIndexTest` and `BacklogScenarioTest` each fail without their change.
