# Capturing lambdas on hot paths

Storage nodes run with `-XX:PerMethodTrapLimit=0`, [against stalls](tail-latency.md). With it, creating a lambda that captures a value shows in profiles as `DirectMethodHandle.allocateInstance`.
As I read HotSpot, the compiler then drops the intrinsic for `Unsafe.allocateInstance`, which leaves a call into the VM. `new` of an ordinary class is not affected.

A fence round created eight such lambdas, and a message or an entry three or more. With many partitions a round has about one read, so that cost is no longer shared.

| Shard samples under `linkToTargetMethod`, three sites at 120,000/s | Before | With records at the hottest sites |
| --- | --- | --- |
| 128 partitions on one thread per node | 9.9% | 2.6% |
| 2 partitions | 3.2% | Not measured |

The gain is smaller than that difference. Some of those samples were cache misses of the preceding loads, and moved to the callers: `Shard.deferFromAnyThread` alone then had 2.5%.
The shared machine could not resolve the total. To find further sites, sum the samples of a collapsed profile by the frame before `linkToTargetMethod`.
