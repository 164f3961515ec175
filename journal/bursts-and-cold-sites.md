# Bursts, and sites that have just started

## Problem

[The seventh fault check](fault-check.md#the-failures) had two kinds of failure: `OVERLOADED` writes just after a takeover, and timeouts at a site that had just become ready.
Its guesses were the client's backlog limit, and cold JVMs.

Every run here had `--sites 3 --secure --rate 300 --duration 20` on an 8-core virtual machine, which the 15 nodes and the checker saturate. Each row is one run.
The builds had a temporary trace of each refusal with its source line, each call over 700 ms with its waits, and each log entry over 300 ms.

## The leader refused the burst, not the client

In `cut-off-takeover` (seed 21002, 24 MiB), all 360 refusals came from the leader's [limit on cache misses](overload.md#4-misses-queued-for-the-disk-until-their-deadline), and none from the client.
That limit refused a miss once 256 were waiting and the last had taken 100 ms, whatever the call's timeout. The first write to an inherited record always reads it.
The successor's scan also submitted the moves of a whole 256 KiB page at once, which is thousands of small records, each with a read.

| Option | Verdict |
| --- | --- |
| The client retries `OVERLOADED` | Not built. It would multiply a real overload |
| A longer wait, as a part of the timeout | Not built. Every accepted miss would wait that long in a lasting overload |
| Admit 4,096 misses, and 256 only until 2 s after a refusal | Built. A lasting overload keeps its short queue |
| Smaller pages for the scan | Not built. It takes one page per tick, so the takeover would be slower |
| A sliding window of 128 moves | Built. That is about a page of 2 KB records, so their drain is unchanged |

The two changes ran only together on real processes. In the simulator, a burst of 2,000 writes with reads of 200 ms is refused without the first.

## A started site's writes waited for its applier

In `prefix-inserts` (seed 21009, 4 MiB), the restarted site failed calls for 20 s after it was ready, not for one. They waited 1.1 to 1.9 s for their entry.
Of 2.8 s from an append to its application, 2.3 s came after the commit: imports had a share of 1 MiB in the pipeline, which is milliseconds for a warm leader,
and seconds for one that has an empty cache and a quarter of a core. Shard threads waited for a CPU two to four times as long as they ran,
and the optimizing compilers of all processes used 2.5 to 3.5 of the 8 cores throughout.

| Change | Effect by itself |
| --- | --- |
| The optimizing compiler at niceness 15 | Shard threads waited as long as before. Probably because each node has a session, and so a scheduler group, of its own. Not kept |
| Catch-up work starts at 16 KiB in the pipeline, and follows an apply time of 100 ms | In the simulator, local writes during a slow catch-up take under 500 ms only with it. On real processes, live imports still left a wait of 2.3 s |
| Live imports follow an apply time of 300 ms, down to 128 KiB, but keep as much as the site's own writes have | In the simulator, a local write took 2.4 s without it, and under 500 ms with it. In the one traced run of `site-replace` it never bound |
| An insert record moves only to a site that is under a second behind | Inserts had waited 1.1 to 1.4 s at their new site for those of the old one (B6). In the simulator it now stays until the site has them |
| A leader in its first minute is not ready while an entry takes 400 ms to apply | The restarted site was ready 72 s after its kill instead of 61, and the change of prefix then took 1.2 s and failed no call |

The readiness rule ends after a minute, because an overloaded cluster must not lose all its nodes to its load balancer. It causes no handover.

| `prefix-inserts`, 21009, on the slower of two machines; each row adds to the last | The change after the restart, s | Failed calls in the run |
| --- | --- | --- |
| Before | 23.4 | 1,591 |
| The limit on misses; niceness, in this row only | 13.9 | 612 |
| The limit on catch-up work | 6.5 | 89 |
| The rule for insert records; the minimum record cache | About 15 | 21, of which 7 at the restarted site |
| The readiness rule | 1.2 | 35, none at the restarted site |

**The scenario had a flaw too.** The other failures were HTTP calls that began during the first changes, took 5 to 11 s, and so met the cut that followed. Java calls took 0.2 s
meanwhile. The scenario had slept for one timeout to prevent that overlap. It now also waits for those calls, which must still succeed. A second reader found it as strict.

## Results

The faster machine restarted a site in about half the time, so its passes say less about saturation. The first five rows predate the limit on live imports.

| Scenario | Seed | Cache | Machine | Result |
| --- | --- | --- | --- | --- |
| `cut-off-takeover` | 21002 | 24 MiB | Slower | **Failed** before; passed with the two changes for bursts |
| `cut-off-takeover` | 21002 | 4 MiB | Faster | Passed |
| `draining-takeover` | 21004 | 4 MiB | Faster | Passed |
| `lagging-takeover` | 21005 | 4 MiB | Faster | Passed |
| `site-replace` | 21008 | 4 MiB | Slower | Stopped by me after **hundreds of timeouts** at the new site, with 956 KB of imports waiting 1.4 s |
| `site-replace` | 21008 | 4 MiB | Slower | **Failed**: 1 of 132,449 calls, a pipelined write at the new site, timed out |
| `cut-off-takeover` | 24002 | 24 MiB | Faster | Passed |
| `prefix-inserts` | 21009 | 4 MiB | Faster | Passed |
| `prefix-inserts` | 24009 | 8 MiB | Faster | Passed |
| `site-replace` | 21008 | 24 MiB | Slower | **Failed**: 15 of 112,455 calls; those printed timed out at the new site, 1 s after `site add` had returned |

## An added site's first requests

The last failure came just after `site add`. Its leaders had skipped the [warm-up](warm-up.md), because a leader was assumed to have clients. Their first minute had also ended during the copy, and the command ignored their health.
Now they warm up while the site copies, their minute starts when it serves, and `site add` waits until they are healthy.

With those three changes, the same seed and cache passed on the slower machine: 105,161 calls after the addition, and none failed. That is one run, and its build also had
[the fix of the forwarding limit](forwarded-overload.md), so it does not show which change mattered.

## Open

- A site that starts on saturated CPUs still times out requests until it is ready, including those that other sites forward to it.
- The slow HTTP calls are not explained. Their replies show that most of the time passed before a node began them. I suspect the TLS handshakes of the checker's new connections.
- The speed of a warm catch-up, a drain and the main job was not measured again.

## Aborted faults

A cut, a slow link or a stopped node ended only if its step returned. Now it ends in every case, and `bench --fault` interrupts its fault when the process exits.
After a SIGTERM during `cut-site` and during `freeze-storage`, the cluster was ready and had no cut.
