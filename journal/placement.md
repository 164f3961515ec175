# Changing the nodes of a site under load

## Problem

Placement was a function of the configuration file: partition p on nodes p and p + 1, and every log on
every queue node. A node could not be added without changing that function on all nodes at once.
[Substitute replicas](substitute-replicas.md) covered a dead node only, and could not see load.

## Storage nodes

| Option | Verdict |
| --- | --- |
| Keep the rule that each node applies to itself, over a stored list of members | Not built. A ranking by hash moves a fixed share of partitions whatever their size, all at once |
| Store the placement, and elect a coordinator with an ephemeral ZooKeeper node | Not built. Our sessions are replaced at every disconnect on purpose, so leadership would flap |
| Store the placement; the lowest reachable ID coordinates | Built. Two coordinators are harmless: each step is a compare-and-set, and the fence decides who leads |

A move is two writes: list the target before the source, then drop the source. The handover in between
needed no new code, because a leader already yields to a synchronized replica that outranks it. Putting
the source last instead would have cost two handovers, the first to the other standby.

Nodes poll the version every 500 ms instead of watching, for the same reason that there is no election.
Other sites cannot read this ZooKeeper, so the coordinator sends its placement to one node of each, which
stores it. A site therefore remembers the others' new nodes across a restart with an old file.

Node IDs were indexes in the file, so adding a table renumbered later sites. Hashing the name would
need no key, but tools and tests index by ID. I chose an optional `id` that the default numbering skips.

### Mistakes

- **One hot key moved replicas in a new cluster.** With 10,000 requests/s added to every partition, a
  model site of 5 nodes and 16 partitions rebalanced because one partition had 10,000 more than the rest.
  The base is now 50,000.
- **Balancing nodes can unbalance threads.** With one leader per thread, handing a partition away from a
  hot node puts two on one thread of the other. A handover now has to suit the threads too.
- **A removed node that returned would have fenced leaders.** It started the replicas on its disk, no
  leader sent it heartbeats, and silence means "take over". Found by reading, not by a test; a node that
  is not a member now runs no replica and announces nothing.
- **The first benchmark figure was diluted.** It bounded p99 over the whole run and all sites. It now takes
  the changed site's clients, while the change lasts.

## Queue nodes

| Option | Verdict |
| --- | --- |
| Give the new node the old one's seat, and treat it as an empty disk (F5) | Not built: unsafe unless the old node is known to be dead. A writer with old addresses commits on {old, P}, and a recovery on {new, Q} finds nothing |
| Fixed groups of three | Not built. Nodes could be added only in threes, and replacing one has the problem above |
| BookKeeper's ensemble change and auto-recovery | Not built. They need the ledger metadata in ZooKeeper that we removed from the append path |
| An ensemble per ledger, stored in the chain | Built |

Only the open ledger's ensemble takes part in a quorum decision, so the chain stores just that one. A log
moves by a new epoch: the leader hands over to itself. Closed ledgers are immutable, and the existing
repair copies them once it filters by partition. The old node's copies go with ordinary trimming.

Every node runs a ZooKeeper peer, as an observer if it has no vote, so trimming and catch-up read a local
tree everywhere. Votes move by restarting the peers with one voter more, then one fewer. I did not try
ZooKeeper's own reconfiguration: it keeps the configuration in files that catch-up replaces. A peer can
miss the commit that makes the others restart, so the membership also travels in the repair status.

## Measurements

All on one 32-core machine that other jobs kept at a load average of 55 to 190, so **the latencies are
only indicative**: local reads often missed twice their limit with no change running, and the unchanged
site had spurious failovers. **The target, no failed request and p99 within twice its limit, is not shown
for the main workload.** No completed audit found a wrong answer or a diverged replica.

The cluster was `cluster start --sites 2 --storage-nodes 3 --partitions 6 --set storage.cache_size=1GiB`
(12 partitions and 512 MiB in the first two rows). "Peak" is `workloads/peak.toml` with two equal site weights.

| `bench --fault`, workload, records, rate | Add, remove | Failed requests | Longest write gap | Local read p99 (bound 10 ms) |
| --- | --- | --- | --- | --- |
| `resize-storage`, two-sites, 100,000, 5,000/s | 27 s, 28 s | 0 | 602 ms | 11.3, whole run |
| `replace-queue`, the same | 11 s, 9 s | 0 | 195 ms | 7.9, whole run; all bounds met |
| `resize-storage`, two-sites, 400,000, 5,000/s | 36 s, 26 s | 0 | 1,257 ms | 19.3, whole run |
| `resize-storage`, peak, 400,000, 30,000/s | 35 s, 29 s | **286**, `OVERLOADED` | 1,123 ms | 32 during, 6.2 after |
| The same with the repeated warm-up; stopped during its audit | | **307** | | 481 in the worst 5 s |
| `replace-queue`, peak, 30,000/s, four logs at a time, load 85 | 12 s, 8 s | 0 | 282 ms | 7.5 during, 6.2 after; only multi-reads missed (59 ms, bound 20) |
| The same, one log at a time, load 120 to 175 | 31 s, 15 s | 0 | 514 ms | 30.5 during; every class but two missed |

The failed requests of both runs fell into the five seconds in which three new JVMs took their first
leadership. Fencing took them 199 to 330 ms, against 46 to 79 ms on the old nodes, and loading the
leader's classes up to 140 ms more. I guessed that nodes which start together fence each other's warm-up
log, and now repeat the warm-up when a node gets its first move. Fencing then took 93 to 256 ms (three
samples each), and requests still failed. What remains is a cold request path on starved cores. The next
things to try are serving `ANY` reads on the new replica before the handover, and one first handover at a time.

A multi-read touches most of six partitions, so nine pauses of about 25 ms in 20 s are already 1% of them.
Logs therefore move one at a time now. The machine was too busy to confirm the gain.

| `check --rate 500`, three sites | Calls | Violations |
| --- | --- | --- |
| `--scenario resize` | 226,677 | 0 |
| `--scenario interrupted-resize`, seed 1; seed 2 with two rounds; seed 3 | 192,276; 383,337; 207,093 | 0; 0; 0 |

### A stall after two freezes

`ProcessFaultTest` once timed out opening a log with a frozen node. In a loop it happened in 1 of 113 rounds,
for 3.9 s. The test froze the new ZooKeeper leader while the node before it was still rejoining, and the time
matches a follower waiting out the 3 s `initLimit`. A resumed node reports ready before it notices its lost quorum.
With a wait for a committed session at every node, the longest of 152 rounds took 1.5 s.

## Spreading standbys

Partition p was on nodes p and p + 1, so a failed node's load went to [one neighbour](scale-out.md#what-does-not-shrink-with-the-cluster).
The standby's distance from its leader now grows with each round of partitions. Every round is still a permutation,
so each thread keeps one leader and one standby. The thread that takes over therefore still carries two partitions;
only the load of the nodes is spread.

Rebalancing has to keep that. In the model, with loads that differ by up to 20%, this is the most partitions that
one node passes to one other, after growing and after shrinking again:

| Nodes; partitions | Best possible | Load only | Spread ranks the moves (built) | Spread also justifies a move |
| --- | --- | --- | --- | --- |
| 3 to 6; 12 | 1, 2 | 2, 3 | 1, 2 | 1, 2 |
| 3 to 6; 24 | 1, 4 | 2, 5 | 2, 4 | 1, 4 |
| 10 to 21; 42 | 1, 1 | 1, 2 | 1, 1 | 1, 1 |
| 4 to 8; 64 | 2, 6 | 4, 9 | 2, 6 | 2, 6 |

Ranking needed no additional move. The last column gains in one case, but trades load for spread: it left 7 to 9
leaders on a node where the others left 8.

## Moves that gain nothing

Replicas moved during a bulk load and the benchmark after it. Every step lowers the sum of the squared loads by a
margin, so constant loads cannot cycle; the inputs had to be changing. I suspected hot keys, and modelled an hour
at 650,000 requests/s with new hot keys every minute. They moved nothing, even with the old code. Sizes did,
because they were not averaged. If a tenth of the samples show twice the size, which is my assumption for a rewrite:

| Copies in one hour | 3 nodes, 24 partitions | 10, 40 | 21, 42 |
| --- | --- | --- | --- |
| As it was | 27 | 1,013 | 2,316 |
| A margin of 0.25 instead of 0.1 while the site is stable | 0 | 140 | 1,802 |
| Sizes averaged over 30 minutes, and all averages started at 0 | 0 | 0 | 0 |
| Both (built) | 0 | 0 | 0 |

The model's copies take one round, so a real site would make fewer. The larger margin stays because a smaller
imbalance is not worth a pause. The price of the average is that a partition which really is larger moves only after many minutes.

A real site of 3 nodes and 24 partitions changed no assignment during a bulk load and 200 s at 100,000 operations/s.
That run did refuse 8,900 requests in one stall, with no move and no failover; I did not find its cause.

## Not done

- The throttle counts copies, not bytes. Its effect on a nearly saturated leader is not measured.
- Logs are balanced by count, and a dead queue node is replaced only when an operator drains it.
- Two sites that each replace all their storage nodes while cut off from each other do not find each other again.
- The simulator covers the leader's handover to itself, but not the moves or the voters.

## On 14 CPUs of their own

Two sites, `peak.toml` at 30,000 operations/s on 400,000 records, one run each, while a fault check used the
other 18 CPUs. Resizing from 3 to 6 nodes and back refused 1,111 requests as `OVERLOADED`, with a longest write
gap of 1.4 s and a read p99 of 55 ms. Replacing a queue node failed no request, and missed only the multi-read
bound (21.6 ms against 20). So the resize's misses are not just those of a machine shared with other work.
[A warm-up](warm-up.md) removed the refusals.
