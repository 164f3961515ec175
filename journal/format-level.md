# The format level

## The problem

Both earlier upgrades stopped every node of every site, with no way back. Nodes compared about twenty format versions, and refused a peer if one differed.
A model tester who tried Lineal as a new user named that as the first reason against it. The speed work of 0.3.0 changes log entries, peer messages,
the queue's protocol and the store's files, so it would have forced a third stop.

## The decision

A cluster has one level, previous or current (U1 to U3 in [the protocol](../docs/protocol.md#format-level)). A build writes what the level allows, and always reads both.
An operator raises the level by hand. It never falls.

| Option | Why not |
| --- | --- |
| Negotiate a version on each connection | Pushes, streams and copies carry the log's own bytes, and a third site relays them. The writer of an entry does not know who will read it. It would also give no rollback, because stored data has no peer |
| Raise the level by itself once all nodes are new | The rollback is needed after some hours of service, not during the restarts |
| A level for each format | Twenty switches have a million combinations, and the tests could run two |
| Lower the level again | Every new format would need a converter back, including segments that the store never rewrites for a day |
| Keep the level in ZooKeeper alone | ZooKeeper belongs to one site, and the core cannot read it. A rebuilt site would start with none |

### Where the level is stored

It is one flag in the membership, which every log entry, checkpoint and status already has. It costs no byte, survives trimming, and reaches a rebuilt site,
a site on old disks and an added site by the merge that exists. At the previous level the flag is clear, so the bytes are those of 0.2.1.

The store and the queue's client need a level for the whole node. That is the highest level of any of its replicas, and `identity.properties` records it.
A replica calls the node before it applies the first raised entry, and the node writes that file on the shard's thread. This blocks the shard for one fsync, once in a directory's lifetime.
With a write in the background, a checkpoint of the new version could reach the disk before the mark, and 0.2.1 would open that directory.

A node at the current level raises every log that it leads. So `finalize` needs no message to a leader, and a partition that had no leader at that moment follows later.

### Telling a new cluster from a new node

An empty directory says nothing: it may be a replaced disk in a cluster that can still be rolled back. An empty queue says nothing either: it may be an added or a rebuilt site.
Only the log that chooses the cluster's ID knows that no site has data (F9), so that log sets the level.

That was not quite enough. Each partition chooses the ID by itself, so a cluster that 0.2.1 had begun to create can have data in one partition while another has no ID.
A new leader of the second would have raised the whole cluster, under running old nodes. The first site therefore records in ZooKeeper whether a node of this release was the first to join its queue.
This is the one record that 0.2.1 does not have. It appears only in an empty queue of the first site, and 0.2.1 ignores it.

### Marks

0.2.1 treats what it cannot parse as damage. It deletes a journal segment whose header it cannot verify, and replaces a store that it finds corrupt. So the refusal must come
from a file that it reads first, and must be an error that it does not repair.

| Mark | What 0.2.1 does |
| --- | --- |
| `format=3` in a storage node's `identity.properties` | It exits before it opens the store |
| Version 2, under a valid checksum, in a queue node's `identity` | It exits before it takes the lock or renews the stamp. A wrong checksum would not do: it writes that file again |
| Version 2 of the site's record in ZooKeeper | A node with an empty directory cannot join. Otherwise it could fence a log whose entries it cannot read |

Queue nodes do not get a command. They see the site's record in their own ZooKeeper peer, so the same code marks a new cluster, an added node and a replaced disk.

`finalize` also waits for a site that was taken over and not removed. Its nodes may still run, and they retire only when they can parse another site's membership.

## Settings

`storage.threads` had to be equal on all nodes, because each node computes the shard of every other node's replicas. A wrong shard costs only a change of threads,
so the count is now a key of the node in the shared file, and no format has it. Putting it into the placement would be exact during a change too, at the price of a new stored format.

One use was not harmless. A node lists another's Redis port by that node's shard, and a cluster `SCAN` covers a partition only at the port that its own node computes.
Two nodes with different counts could have disagreed, and the scan would have omitted the partition without an error. The port is now the thread index modulo the port count.
That is the same port as before whenever the port count divides the thread count.

## Tests

- The simulator starts every fifth seed at the previous level, and raises half of those at a random moment of the faults. Until then it checks the version, the message types, and the kinds and flags of changes against constants of 0.2.1.
  It cannot see a new meaning of an old field, so only the real release decides.
- `check --scenario upgrade` and `interrupted-upgrade` start the real 0.2.1. CI builds it from the history, which takes 14 s, and runs the first with two sites.

All runs had two storage nodes and three queue nodes at each site, 300 background writes a second (100 in CI), and a busy machine.

| Scenario | Sites | This build | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| `upgrade` | 3 | Before the first landing | 795,153 | 47 | The recorder's error below |
| `interrupted-upgrade` | 3 | Before the first landing | 642,768 | 32 | Passed |
| `upgrade` | 3 | 6776eb91 | 916,197 | 47 | Passed |
| `upgrade`, in CI | 2 | 4d6262fe | 945,294 | 32 | One unknown outcome: [bug 350](bugs/350-condition-after-move-and-handover.md) |
| `interrupted-upgrade`, with an 8 MiB cache | 3 | Before the fix of that bug | 478,688 operations | 32 | Passed |
| `upgrade`, with that cache and the search for repairs | 3 | 4c0540e0 | 792,474 | 47 | Passed |
| `interrupted-upgrade`, with frozen leaders too | 3 | 96e7f780 | 548,204 | 34 | Passed |

A clean history does not prove a rollback: 0.2.1 replaces a store that it cannot read by a copy from its peer, and no client notices. So `upgrade` also fails if a node logs such a repair.

The commands of both builds were also run one after another, as an operator would. The old `cluster restart` rolled a node back, and refused after `finalize`. An old node of either kind exited on its marked directory,
and did not serve with an empty one.

The first run of `upgrade` reported 20 stale default reads. All were HTTP reads with a token at nodes of 0.2.1, which documents them as `MONOTONIC`. The recorder now notes that level for those calls alone.

`finalize` took 0.7 s for 15 nodes under load. A restart takes 4 s for a queue node and 16 s for a storage node, most of which is its warm-up.

## With every format of 0.3.0

`interrupted-upgrade` now sends keyed writes and aliases from before its first `finalize` until after the last. None may succeed at the previous level, and their histories are checked.
With `--secure`, the cluster has an active master key from its start on 0.2.1: no node may encrypt before the level rises, and all must afterwards.

All runs had three sites, on a machine that others shared. 47531ff4 has the fix of [bug 941](bugs/941-empty-node-serves-at-previous-level.md); its two runs were built just before its last rebase.

| Scenario | This build | Load average | Operations | Result |
| --- | --- | --- | --- | --- |
| `interrupted-upgrade --secure` | 764f0600, with the new traffic | 150 to 270 | 1,703,030 | Passed |
| `upgrade` | c6bc20d4, with the fixes of bugs 424 and 960 | 120 to 330 | 2,223,642 | **Failed P20**: 57 requests, in three bursts. The two large ones were at all sites and both builds at once, at a load average of about 300 |
| `upgrade` | 47531ff4 | 140 to 675 | 2,079,290 | **Failed P20**: 4,885 requests. By the history, five failed at about 500 s, and the others in 40 s during which the machine ran out of memory |
| `interrupted-upgrade --secure` | 47531ff4 | Up to 675 | | No result: its process ended when the kernel killed a JVM for lack of memory |
| The same seed again | 47531ff4 | 50 to 160 | 1,228,319 | Passed |
| `upgrade`, with a new seed | 4c4b4b45, the release | 45 to 250 | 1,642,939 | Passed |
| `interrupted-upgrade --secure` | The same | The same | 1,376,388 | Passed |

The reports of both failed runs list only violations of P20. The load is the likely cause, but that is not shown. `RollingUpgradeTest` also failed once, with nine such requests at a load average of 240; it passed in the release's CI run.

A script also used both builds' commands on a secured cluster of two sites. It sent idempotency keys and aliases through Java, HTTP and Redis with all nodes old, mixed, all new, and finalized.
It activated a key by hand while the builds were mixed, and rolled back. After `finalize` it rotated the key, used the Java client of 0.2.1 with that release's token and feed position, and continued that release's backup with an encrypted increment.
A new cluster restored from that chain had all 6,132 records, and found one by its alias. The script found [bug 960](bugs/960-new-write-at-previous-release.md), and passed with that fix, before the one of bug 941.

The tests of stored data, backups and Java clients of all three releases passed on 47531ff4, and on the release, as did that script. `SecondReleaseUpgradeTest.releasedJavaClientWorks` failed once, at a load average of 350, and passed when it ran again.
Its cause is unknown: the JDK's source launcher fails on an exception without a stack trace, and so hides it.
