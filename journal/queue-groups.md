# Queue groups

## The problem

Since [bug 204](bugs/204-minority-of-large-queue-loses-log.md), a log has a copy on nearly every queue node of its site, so that any minority of them may fail. More nodes therefore
add neither space nor bandwidth. A cut of 20 minutes at the target's rate needs 52 GB per copy, and the machines for that test have 24 GB each.

## The decision

The operator numbers the queue nodes' groups. A log is on one group, and the rules for copies and hosts apply to each group as they did to the site (Q7).
Catch-up needed no change: it already counted peers per ensemble and among the voters.

| Option | Verdict |
| --- | --- |
| Three copies on any nodes, as before bug 204 | Not built. With enough logs, any two lost disks are a majority of one. With groups, only two of the same group are |
| A ZooKeeper for each group | Not built. The placement and the site's record need one per site anyway, and a log could not move between two of them with one compare-and-set |
| Groups that the site forms by itself | Not built. It changes what a site survives, so the operator must choose it |
| Numbered groups, and one ZooKeeper | Chosen |

### Who votes

Two losses must leave a majority of the voters: one node of every group at once, and one whole group. By arithmetic, for groups of three:

| Voters by group | One node of every group | One whole group |
| --- | --- | --- |
| 3 | Survives | Not the first |
| 1+1+1 | Fails | Survives |
| 2+2+1 | Fails: 3 of 5 | Survives |
| 3+3+1 (chosen) | Survives: 3 of 7 | Survives: 3 of 7 |
| All 12 | Survives | Survives, but each change waits for seven fsyncs |

One voter in each group looks natural, and breaks the very promise that groups make. With two groups no layout survives the loss of either, so the first has all votes.

### Moving a log to another group

The existing relocation replaces one holder at a time. Between groups that passes through `a2 a3 b1`, where one lost disk in each group is a lost majority.
So a transfer first adds the three new holders and then removes the three old ones, each with the existing step (Q2). That takes six epochs instead of three.
With four holders, two lost nodes stop the log but lose nothing. A holder that is down is replaced instead, because four holders with one dead and one new
have no majority with the closed ledgers, and the drain would wait for ever.

The membership stores each log's group. The holders alone do not say in which direction a transfer goes.

### Space

`queue.max_size` and `queue.retention_size` stay limits of the site, so adding a group changes no setting's meaning. The capacity that queue nodes report is divided by the logs of the group, not of the site.

### Readiness

A storage node was ready only if all its partitions had a leader. With one group down that can be false on every node, and a load balancer would stop the other groups' partitions too.
A partition whose replicas are all impaired no longer counts, if no node of the site is healthy.

### The format level

A membership without groups keeps the bytes of 0.2.1. `node add` refuses a group until the site is marked. A new site cannot know the cluster's level before its queue exists, so one with groups is created marked: 0.2.1 then
exits, where it would have taken the ZooKeeper files for damaged.

## Measurements

Unless stated, a run had one site with two storage nodes and 12 partitions, on a machine with a load average of 70 to 150. The load was `write-heavy.toml` with one site weight and 30,000 records.

| Run | Result |
| --- | --- |
| 3 groups, 3,000 operations/s. One voter of each group is killed at once for 12 s, and one of them returns with an empty disk | No error, no failover, no violation. The slowest write took 108 ms. The empty node copied only from its group, but for one warm-up entry |
| The same load, with a whole group frozen for 18 s | No violation; 26% of the operations failed in the worst 5 s. All succeeded again after the resume |
| Each of three groups is frozen in turn, while 120 keys are written | 29, 50 and 41 writes failed, and every key failed with exactly one group |
| 1,500 operations/s. A fourth group is added, and then the first is removed with its three votes | 27 s and 30 s, for three logs each. No error and no violation. The slowest write took 283 ms |
| 6 partitions, 10,000 records, 1,000 operations/s. Two groups grow to three (3 to 7 votes), a dead node is replaced, and `cluster restart` runs | 26 s, 16 s and 85 s. No error and no violation |
| 256 partitions, 4 groups, 2,000 operations/s. One node of each group is killed. After a stop of the cluster, those four start with empty disks | No error and no violation; `verify` found no difference. The write p99 was 233 ms, and I did not separate the kills from the machine's load |

None of these runs met the benchmark's latency limits on that machine.

Space and writes per queue node, with 48 partitions, 300,000 records and then 5,000 operations/s for 20 s. One run each; the nodes of a run agreed within 1 MiB.

| Groups | Journal at the end, MiB | Written up to the end of the load, MiB | Written in 15 s of the run, MiB | Cores of all queue nodes |
| --- | --- | --- | --- | --- |
| 1 | 449 | 746 | 56, probably with one new segment of 32 | 0.64 |
| 2 | 257 | 422 | 14 | 1.13 |
| 4 | 161 | 244 | 7 | 2.38 |

The journal is 65 MiB of spare segments plus 384 MiB divided by the number of groups. CPU per node did not fall in these short runs. I suspected the polls, because every node asks
every other twice a second. With 12 nodes and 256 partitions they took 2% of a core; the JIT compiler took 11% and the appends 9%.

## Left

- A transfer takes about 10 s per log, plus the copy, so a fourth group of a site with 256 partitions needs over ten minutes. Logs could move in parallel.
- While one group has no majority, the planner makes no step in any group.
- The logs of one group cannot be rebuilt alone from the storage nodes or the other sites.
- Groups get equal counts of logs, whatever their disks or the logs' sizes.
- No scenario of `lineal check` starts a cluster with groups. Several sites with groups, TLS, and a group with full disks have not been run.
