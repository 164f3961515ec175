# A rolling restart that fails no request

## The problem

`check --scenario rolling-restart` passed, but checked only that answers were right. I first added the
promise (P20), then fixed what it showed.

A request sent straight to a stopped process must fail, so the promise needs a contract with the load
balancer. The checker excuses a call only if it was sent to the restarting node later than 1 s after
SIGTERM and before the node was ready. The server drains for 2 s. Also excused are Redis redirects,
diagnostic reads of one replica, the relay that injects its own faults, and reads of a version that
does not exist.

## What failed, step by step

`bin/lineal check --scenario rolling-restart --sites 2 --duration 1 --rate 500`: ten nodes, one run per
row, on a machine that other work kept overloaded. Each row adds to the one before.

| Change | Calls | Failed | Of which |
| --- | --- | --- | --- |
| None | 178,665 | 199 | 186 refused connections, 10 cut in mid-request, 3 unknown outcomes |
| HTTP and Redis drain | 165,064 | 5 | Unknown outcomes |
| A handover waits for the writes that it forwarded | 162,587 | 2 | Unknown outcomes, at the other site |
| A stopped replica refuses forwards for 500 ms | 158,591 | 0 | |
| The same with `--sites 3 --set storage.threads=1` | 402,828 | 1 | An unknown outcome |
| The forwarder waits for an overlapping attempt; five sites | 1,225,926 | 12 | See below |
| The same, a later commit | 934,289 | 16 | See below |

The five-site runs (`--set storage.threads=1`) had a load average of 80 to 160 on 32 cores, and the 25
cold JVMs caused unplanned leader changes. These explain the failures by time and, in the first run,
by site: 27 of the 28 came in the first 27 s, 14 of them before any restart, and the other at a site that
was not being restarted. An unplanned failover may leave outcomes unknown, so the scenario needs a
machine that is not starved. I left the check as strict as it was. The last section has later runs at five sites.

The restart of a queue node needed no change.

Every unknown outcome was a write that takes no version: an insert of an existing key, or a delete of an
absent one. A retried write that succeeds is found by its ID, but a failure is definite only once every
attempt is accounted for (T3). One lost `NOT_LEADER` therefore makes the result unknown for good. There
were three ways to lose it:

1. The forwarding leader handed over while its request crossed the WAN. It now stops forwarding writes,
   and keeps serving local ones until the replies are in. Stopping everything at once would be simpler,
   but would add a round trip to every write's pause.
2. The master had stopped, and dropped the forwards that were on their way.
3. The new master's answer arrived while an attempt at the old one was unanswered, and the forwarder
   gave up at once. It now waits for the other reply.

After the second fix I took one clean run for the end. The third case came once in 400,000 calls, at a
handover that took 160 ms. I inferred it from the code, and a simulator script then reproduced that
result. `HandoverScenarioTest` has a script for each case, and each fails without its fix.

## The gate between restarts

A restarted node is ready 5 s before it takes its partitions back, and that handover needs ZooKeeper.
`preflight` therefore also waits for the preferred leaders, so that the handover cannot coincide with
the next restart. This costs 5 s per storage node; I did not measure the failures without it.

## Upgrades

Every format was versioned, but a mismatch would have shown only after the old process was gone. Nodes
now publish their versions, and the new build compares them before it stops anything. Equality is the
rule because no build reads an older format yet; the first one that does must widen
`FormatVersions.checkCompatible`. Queue nodes are not asked, and are assumed to run a build that passed
the same gate.

A build with two raised versions was refused by `cluster restart`, which named both and stopped nothing.
Started by hand, it exited with the data directory's two versions.

My first upgrade between two real commits failed: a peer message had gained a field with no new version.
The gate passed, and the first storage node's replicas stopped at each message from the other site. The
restart went no further, and no request failed. The stored formats had tests that pin their bytes, but
the peer messages had none; `MessageCodecTest` now pins them.

The next pair of commits worked. With `bench --workload workloads/two-sites.toml --records 100000 --rate
2000 --warmup 5 --duration 200` running from the old build, the new build's `cluster restart` replaced
all ten nodes in 164 s: no error, no violation. A secured cluster was upgraded too, in 210 s.

## The five-site failure was in the checker's process

One run on 8 cores had 23 timeouts in 651,130 calls (`fault-check.md`), and the guess was a shortage of CPU everywhere.
Its history says more. Completions per 100 ms, by site and interface, show that every thread of the checker stopped at
74.5 s, and that they came back one after another: the Java clients of the sites at about 75.0, 75.4, 76.1, 76.2 and 76.9 s,
and the HTTP client, for all sites at once, at 76.3 s. From 75.1 s on, the storage nodes of the site with most timeouts
answered Redis calls, mostly in under 150 ms, while its Java client ran nothing for 1.8 s more. The servers had not failed those calls.

Threads that resume in turn wait for a lock. The checker's heap started small, and ZGC commits memory as it allocates a page.
Flight recordings of the checker during the traffic, on a busy 32-core machine:

| Checker's heap | Sites | Allocations that committed memory and took over 1 ms | Their total | The longest | Result |
| --- | --- | --- | --- | --- | --- |
| Grows on demand | 3 | 804 | 5.1 s | 85 ms | Passed, 543,152 calls |
| A third is mapped at the start, as for `bench` | 5 | 27 | 1.2 s | 101 ms | Passed, 1,126,815 calls |

The long ones come in groups of threads, clients included, that wait together. That is the pattern of the failure, but I did
not reproduce a stall of 2 s, so this is a likely cause and not a proved one. The heap can still outgrow the mapped part.
The scenario's limits, timing and traffic are unchanged. A second five-site run, on a later commit with the
warm-up of starting nodes and at a load average of 80 to 95, passed too: 1,174,786 calls, and a longest write gap of 572 ms.

## At `dd1199a`

`check --scenario rolling-restart --duration 1`, five sites, alone on the 32-core machine while its host was busy: **failed**. Of
1,707,249 calls, two inserts timed out with an unknown outcome. They began 27 s into the run, as the first queue node was
restarting. Nothing was lost. There were four unplanned failovers, the first 13 s after the cluster's start and all within
80 s, while 25 cold JVMs were compiling. It was not rerun. I have not excluded that compiling without uncommon traps
([tail-latency.md](tail-latency.md)) made that period worse; the two passing runs above came before that change.

[health.md](health.md#live-leaders-that-were-fenced) has the likely cause of those failovers, and what was changed.
