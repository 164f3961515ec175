# Health means progress

## The problem

A replica counted as healthy while its thread sent heartbeats, and as dead after 300 ms without one. Both were wrong.

- A leader with a hung or throttled disk, or cut from the other sites, kept its partition for as long as the fault lasted.
  One that was cut from its queue got the partition back 5 s after it had lost it.
- Live leaders were fenced on busy virtual machines, which failed `rolling-restart` ([rolling-restart.md](rolling-restart.md)). Two replicas
  that were cut only from each other fenced each other 48 times in 20 s.

All timings are single runs on a 32-core machine that other work kept at a load average of up to 275.

## Slow, or only overloaded?

Age alone does not tell. A leader reads far more than its standby, so under overload the leader always looks worse, and the
leadership would alternate for ever. Three rules prevent that:

1. A store is slow only if an operation is old **and** few complete.
2. A leader that follows a slow one, and is slow before it has had 5 healthy seconds, stays.
3. A replica whose reads were slow must pass a burst of 64 one-record scans. An idle standby at 20 IOPS has no symptom, and would
   get the leadership back every 5 s.

| Considered, not built | Why not |
| --- | --- |
| Only a doubling wait before each return | Equal overload would still move the leader, only less often. It remains for faults that no probe shows |
| A rate floor per node | The core knows one replica, and a floor divided by the partition count is near 0 in a large cluster |
| Loads of random keys as the probe | An index or a filter answers them without the disk |
| A planned handover for an impaired leader | It waits until every entry is applied, which is what does not happen |

| `check --sites 2 --duration 1 --scenario` | Longest write gap, ms | At the return, ms | The release, three sites |
| --- | --- | --- | --- |
| `full-disk` | 170 | 217 | 0.7 s; not ready for 17 s after the fault |
| `slow-disk` | 1,120 (1,688 on RocksDB at a load of 167) | 207 | |
| `hung-disk` | 1,084 (1,577 likewise) | 213 | 21.0 s |
| `cut-from-queue` | 1,111 (1,889 at a load of 275) | 177 | 3.8 s |
| `cut-from-sites` | 1,019 (1,937 likewise) | 171 | 22.3 s |
| `cut-from-standby` | 609, no failover | 302 | 48 failovers |

## A node that is cut from the other sites

Leaders already know which sites they reach, but that also depends on the membership. Comparing it with a standby's pings would have
moved the leader every 2 s while a site was refused. Both roles therefore ping, and leadership moves only to a strict superset.

The first version pinged every 400 ms and handed over in the planned way: a gap of 2,803 ms, of which 310 to 440 were spent waiting for
replies from the sites that were cut off. Faster pings then made standbys report false cuts, four times in one rolling restart, because
a standby hears of another site's new leader up to 500 ms after its own leader. A standby now waits longer before it blames itself.

## Live leaders that were fenced

My first guess was a shortage of CPU. It did not reproduce: the release passed `rolling-restart` at five sites twice, at load averages of
50 to 150, and had no failover with 64 busy loops on the four cores of a two-site cluster. Linux gives a thread that has slept
a CPU within a few slices. The failed runs had been on virtual machines with busy hosts, where a whole CPU stops.

To imitate that, each of four storage nodes got SIGSTOP for 20 to 120 ms about four times a second, and for 400 to 700 ms in 4% of the cases,
for 55 s at 5,000 operations/s. **The release failed over 54 times, and this build never.** The imitation is generous in one way: its long stops come
among short ones. One long stop on an otherwise idle machine looks like a freeze, and still costs a failover.

| Evidence | Covers |
| --- | --- |
| The delays of both replicas' ticks, summed with a half-life of 7 s | A busy machine. Each counts 100 ms at most, so that one freeze does not slow the detection of the next |
| The announcements of the leader's control thread | A shard that is cold or blocked while its process runs |
| The growth of the log, which an idle leader keeps up with empty entries | A cut between the two replicas |
| The queue's answers to those probes | A standby that is itself cut off. Its pending open used to fence the leader at the heal |

The same cluster then had gaps of 548 ms for a killed leader and 558 ms for a frozen one (`bench --fault`, one failure each).

Reading the code showed three more ways to fail a rolling restart on such a machine. A stopping leader left without a handover if its standby's
last status was 250 ms old. A former leader fenced a successor that took 300 ms to answer. And every log line was a blocking write
on a shard thread.

`rolling-restart` at five sites then passed once. After the check had gained pipelines it failed, with 8 violations of P4 and P9: a draining node ran
the HTTP requests that followed its `Connection: close`. With that fixed it passed, with 1,319,808 calls and no failover.

## The standby that stayed 12 s behind

The first guess in [fault-check.md](fault-check.md#runs-on-one-machine) reproduces. `Applier` requested each entry's keys once, however far
ahead. A backlog larger than the cache evicted them, and from then on each was loaded alone, so the standby's rate was one
disk read at a time. That needs slow reads to fall below the write rate, which is plausible at the load average of 50 that the run had.

With a store of 64 records and loads of 20 ms, the simulator shows it every time: 98 of 1,000 changes in 2 s. `KeyPrefetcher` halves
its window at such a miss and requests the keys again, and applies all 1,000 in that time (`BacklogScenarioTest`). I did not repeat the run on real processes. [The factors have changed since](write-path.md#scenarios-that-passed-by-their-seed).

## When writes stopped reading

Since an update of an uncached record needs no read ([log-structured-store.md](log-structured-store.md)), the scenarios make 25 reads a second
instead of 50, against a slow disk's 20. Two of them failed. I guessed that a standby with a slow disk now looked healthy. The traces showed other causes.

| Scenario | Cause | Change |
| --- | --- | --- |
| An overload moved the leader twice | The lighter load left the second leader a second without a late read, so its probe started. The loads behind those 64 scans waited 3 s, only loads counted as completions, and a *stalled* leader always leaves | The probe's reads count as completions. The scenario runs at both rates |
| A slow leader was replaced after 3.14 s, not within 3 | A backlog that grows by 5 reads a second takes 2.8 s to reach 600 ms, as specified. The leadership never returned | That scenario's writes all read again. That weakened the test, and the next section undoes it |

The monitor also did not count deltas, so a full cache that took only deltas looked stalled (`MonitoredStoreTest`).

## Testing a disk before its symptoms show

Deltas left two gaps. A leader's disk that serves slightly fewer reads than arrive was noticed late, which was the 3.14 s above. And an idle standby whose disk had
never been late was handed the leadership untested, even with a hung disk (`diskThatFailsUnderAnIdleStandbyGetsNoLeadership`). The second was
taken for the cause of the first, but in that scenario the slow disk is the leader's from the start.

| Option | Verdict |
| --- | --- |
| A shorter timeout for loads | Every stall of that length would move a leader |
| **A load that has waited 200 ms, at a low rate, starts the probe** | Chosen. The probe's 600 ms decide, so stalls of 400 ms move nothing (`shortDiskStallsReplaceNoLeader`). A starved thread does not start it, because its loads are late whatever the disk does |
| One test read a second at each standby | An idle disk that is capped at 20 IOPS serves it at once |
| A burst every few seconds at each standby | An idle cluster would read for ever, and the bursts of many replicas could exceed a healthy disk's cap |
| **A burst only at a standby that is preferred to its leader** | Chosen. It reports itself warm only for 8 s after a pass, so no message changes. A return normally costs one burst |

Afterwards, single runs of `check --sites 2 --duration 1` on 8 cores had write gaps of 1,070 ms for `slow-disk` and 1,234 ms for `hung-disk`, and 140 and 176 ms at the return.

## Thirty minutes beside other processes

`peak.toml` ran at 400,000 operations/s for 1,800 s, by value, not pinned, with `queue.retention_size = "512MiB"` and `queue.max_size = "2GiB"`. Eight busy loops, builds and tests
shared the 32 cores, at a load average of 38 to 90. There was no failover and no violation. The read p99 was 541 ms, and 0.44% of the requests failed.

## Limits

- The floors are per replica and fixed. A disk that serves over 500 reads a second is slow only once a read has waited 3 s.
- A disk that becomes slow under a standby shows only once that standby reads, or its writes fall behind. It can get the leadership once before that, from a leader that is
  impaired, stops, dies or lacks imports, or within 8 s of a passed probe.
- The probe reads only records that are not cached, and tests no write.
- A slow leader that stays also runs the probe, which delays its loads by 64 reads each time.
- A node that stays impaired keeps its replicas. Only a silent one has them moved after `failover.rebuild_delay`.
- An idle leader appends for a silent standby for 10 minutes. A longer cut with no writes costs a failover that often.

## A slow disk just after a handover for slowness

Of 100,000 simulator seeds at `132db28`, 99,999 passed and none gave a wrong answer. Seed 44156 failed the check that every key is writable within 60 s.
A leader handed over because its reads were late, and 0.1 s later its successor's disk became slow for good. By H2 the second slow leader in a row took the
load for the cause, and stayed for 10 minutes, although both standbys were healthy again.

| Option | Verdict |
| --- | --- |
| A stay that starts short and grows | Not built. `overloadThatFollowsTheLeaderMovesItOnce` allows one handover in 2 minutes, and the two cases look the same to the leader |
| Try a standby that has not been slow | Not built. It needs a third replica, and in this seed all three had been slow |
| **Send the predecessor's rate of reads with the handover, and leave if one's own is below a quarter of it** | Chosen (`successorWithFarSlowerDiskLeavesToo`). The next leader gets the lower rate, so equal disks still stop after one handover |

The rate is the peak of any 250 ms in the last 4 s, the probe's reads included. An average would show the demand instead of what the disk can do.
A successor whose disk is as slow as its predecessor's was still stays, even if that one has recovered: the overload scenario is exactly that case.
