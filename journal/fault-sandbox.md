# Failing disks, links, addresses and clocks in `lineal check`

## The problem

Version 0.1.0 passed every scenario of the check, and still lost a write when a queue node counted twice,
stopped a partition for as long as a disk was slow, and repeated a suspended client's write. The check
could only kill, freeze and wipe processes, and cut links between whole sites. It also sent no multi-read,
pipeline, hash command or read without a level.

The faults had to be real: the store uses direct, asynchronous I/O, so a hook in Java or in libc would miss it.

## Options

| Fault | Chosen | Rejected, without being built |
| --- | --- | --- |
| Full disk | ext4 on a loop device, filled with `fallocate` every 50 ms | tmpfs: it is no block device, so it cannot be slow too |
| Slow disk | A cgroup's limit for that device. 40 direct reads at 20 IOPS took 1.90 s | |
| Hung disk | The same, at 2 bytes per second. Blocked calls returned as soon as the limit was removed | `fsfreeze`: reads go on, and a frozen file system outlives its namespace |
| Cut inside a site | nftables. Each process has a group ID, which marks its connections | A relay: it acknowledges packets, and all nodes share one configuration. A namespace for each node: more to set up, for no other fault |
| Reused address | A redirect of the dead node's ports | A stale hosts file for each process: it needs a restart of the storage nodes |
| Stopped clock | A preloaded library | A time namespace: its offsets are fixed once it has a process |

Cleanup is the kernel's. The check starts itself again as the first process of new PID, mount and network
namespaces, and that process exits when its input ends. Only the cgroup and the directory remain. A second
process removes them, the limits first, because a process that waits for a disk survives SIGKILL.

With cgroup v1, the kernel's own writeback and ext4's journal are not limited. An `fsync` therefore costs
fewer operations than on a disk that is capped outside the machine.

## What counts as an outage

The existing probe writes one cached key. A leader that is cut from the other sites commits it at full
speed, and so may one that cannot read its disk. Two probes were added: one for uncached records, and one
with `SITES 2`. A gap also counts if no write ever ends it, which the earlier report omitted.

## Hash commands

Their replies have no version, so they do not fit the timeline that the other checks build in linear time.
They go to keys of their own, 12 commands each, for which a search over all orders is cheap. That checks
the counts in the replies too.

## Wrong guesses

- `suspended-client` passed on 0.1.0 twice. I first blamed the firewall rule that outlived the suspension.
  The history then showed the writes committed and timed out 1.7 s after the resume, with no second attempt:
  only the server's end had been reset, and the client's kernel had backed off its retransmissions. With both
  ends reset, the run had 16 violations.
- `slow-queue-node` passed on 0.1.0 (979 ms) while the disk was only limited to 20 IOPS. The disk now hangs
  first, so that the node is far behind when it becomes needed.

## Results

Seed 1, one round, 1,000 background writes/s, three sites unless noted. The 32 cores were shared with other clusters and
builds, at load averages of 40 to 150, so the gaps are indicative.

    LINEAL_NO_PINNING=1 bin/lineal check --scenario NAME --sites 3 --duration 1

| Scenario | Nodes of 0.1.0, imports by reference | 12e06f9 |
| --- | --- | --- |
| `full-disk` | Passed, 0.7 s. With `--sites 1 --rate 3000`: no write for 189 s, until the run ended | 0.3 s |
| `slow-disk` | 20.4 s | 1.2 s |
| `hung-disk` | 21.0 s | 1.4 s |
| `cut-from-queue` | 3.8 s | 1.1 s |
| `cut-from-sites` | 22.3 s | 1.1 s |
| `cut-from-standby` | Passed, 0.4 s, but with 48 failovers | 0.2 s, no failover |
| `slow-queue-node` | 6.7 s | **Failed**, 5.5 s |
| `new-address` | 12.5 s | 0.7 s, two sites. A first run failed with 57 s, while the whole machine stalled for 50 s |
| `reused-address` | P1 | Passed |
| `suspended-leader` | R2 | Passed, on 13ddba6 |
| `suspended-client` | P9, P4 | Passed |
| `short-cut`, for the new traffic | P6 and P24: stale default reads | Passed, at an earlier commit |

At five sites with seed 2, on 13ddba6: `full-disk --rate 3000` 1.4 s, `slow-disk` 1.1 s, `cut-from-queue` 1.1 s.
`random` passed with seed 7 (five sites, 150 s) and seed 11 (three sites, `--secure`, 120 s).

The new checks found two faults:

- `slow-queue-node`: while the slow node copied what it had missed, leaders took it for unreachable. After a70e92f, seeds 1, 2
  and 3 gave 1.1, 3.3 and 3.9 s, so two still failed. [queue-protocol.md](queue-protocol.md#a-slow-node-that-fills-a-spare-segment) has the likely cause.
- `rolling-restart`: a draining node sent `Connection: close`, and still ran the later requests of that pipeline. A client
  that sends them again writes twice. The check omits such requests from its history, so five applied ones broke P9.
