# Where the main job's time goes in 0.3.0

`4c4b4b45` ran `peak.toml` with five sites on one idle virtual machine of 32 vCPUs and one disk, pinned and without TLS. [The manual](../docs/performance.md) has the latencies.
This is one machine's view; [the full size](full-size-five-sites.md) has its own entry. Threads' times are from `schedstat`, and disk figures from `/proc`.

| | 500,000 operations/s | 1,000,000 operations/s |
| --- | --- | --- |
| Runs | One of 600 s, on 2 million records | Medians of three of 30 s, on 1 million |
| Loading | 46 s | 19 s |
| Server cores; [the limit](where-the-time-goes.md#how-the-limits-were-counted), at 3 us per operation | 9.9; 1.5 | 15.3; 3 |
| Shards: computing and sending; waiting for their CPU; idle (of 20) | 7.3; 1.6; 11.1 | 11.5; 1.9; 6.6 |
| Shards of the site with 30% of the users; with 10% | 1.55; 1.38 | 2.55; 1.99 |
| Queue nodes: fence checks; appends and syncs | 0.85; 0.92 | 1.0; 1.2 |
| The optimizing compiler | 0.2 | 0.6 |
| Disk writes of storage nodes; of queue nodes, MB/s | 85; 140 | 75; 268 |
| A disk write's mean time, in the median quarter of a second, ms | 0.11 | 0.19 |
| TCP segments/s, thousands | 262 | 335 |
| Local read: median; p99, ms | 1.4; 2.6 | 1.7; 5.0 |
| Write at the master: median; p99, ms | 4.7; 12 | 6.3; 29 |

Every node applies every write, so no node finishes last, and the tail is that of single requests. The shards' split between computing and sending was not profiled again: it was [two to one](cheaper-cycles.md#the-messages).

**The CPU time is five to seven times the limit,** and the second 500,000 operations/s cost 5.4 cores where the first cost 9.9. About 4.5 cores are thus the cost of cycles, whatever they carry.

## Why the slowest were slow

- At 500,000/s three windows failed, which is all that a run may have. The disk's worst quarter of a second had a mean of 5 ms.
- At 600,000/s (`2856ab9f`, 2.8% stolen) the first failed windows had slow reads too, which fits the stolen time. The disk then stalled for up to 162 ms after 256 s, in the stores' first burst of cleaning, and again after 538 s. 24,826 writes were refused.
  The device's rate was 469 MB/s in that burst's 20 s. The run preceded [the smoother cleaner](smooth-cleaning.md), and that rate was not repeated with it.
- At 1,000,000/s on `764f0600`, the disk's slowest moments were in the windows with the slowest writes. In the last run of `4c4b4b45` a window had a write p99 of 41 ms although the disk's mean stayed at about 1 ms, with 1.1% stolen. I did not find its cause.

## A regression that was none

[Two earlier runs](earlier-performance.md#an-early-build-of-030-against-021) at 1,000,000/s failed 6 and 19% of their requests on a disturbed host, and I suspected the new admission control.
In six further runs 0.3.0 failed none, while 0.2.1 failed 0.4 to 6.2% in its four complete ones. None of those had over 1.3% stolen, so how the two compare on a heavily disturbed host is not settled.

## A regression at a node's return

One disturbed run with [the second overload detector](jitter.md#the-second-detector) had refused requests from a node's kill on. So [that case](../docs/performance.md#a-node-dies-and-returns) ran in three undisturbed alternating pairs.

| `ANY` read p99, ms | `764f0600` | `4c4b4b45` |
| --- | --- | --- |
| Before the kill | 2.3; 2.4; 3.2 | 2.1; 2.1; 2.3 |
| The first 2 s after it | 81; 103; 176 | 82; 92; 258 |
| While the node is down | 27; 27; 46 | 7.5; 7.2; 20 |
| At its return | 71; 56; 75 | **696; 524; 151** |
| Refused requests, all at the return and by the client's throttle | 0; 0; 0 | **100,821**; 0; 0 |

Neither refused a request while the node was down, and no answer was wrong. The later build is better in that period, and worse at the return, in every pair.
The builds differ in many changes, and I did not bisect them. A single run of `92f5dbcd`, before the second detector and on another host, had 6.6 and 326 ms, so that detector is probably not the whole cause.

## What stands in the way

No further design was measured against the goal of 1.6 times per core. [The attempts](cheaper-cycles.md#what-stands-in-the-way) and [the disk's stalls](time-after-the-write-path.md#what-stands-in-the-way) stand as they were.
On tmpfs at saturation, the shards ran on 14.5 of their 20 CPUs and waited for them for 4.9, while the queue nodes' appends took 3.2 cores. So that diagnostic also measures tmpfs.
