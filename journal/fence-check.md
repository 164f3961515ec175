# The queue's side of the fence check

## Problem

A read above `ANY` must know that its leader had no successor when the read arrived, without a clock (bug 20). In 0.2.1 the proof was
the commit of a later entry. On an idle 32-core machine at 600,000 operations/s, the local read p99 was 13.6 ms, against a limit of 5. Most of
it was the 8 ms append interval, and a stalled disk stalled every read.

The existing Confirm could not simply be used. It resends a whole entry, a node that lacks that entry writes it, and the
node's only network thread also runs fdatasync.

## The argument

A successor serves only after a majority has acknowledged its fence, and a node raises the fence in memory before that. So a
majority's "not fenced", to a request that was sent after the read arrived, proves that no successor existed at the arrival.
[The manual](../docs/queue.md#the-fence-check) has the rules.

| Choice | Other option | Reason |
| --- | --- | --- |
| Each member's vote is the highest round that it has answered | A set of votes per round | A later vote proves more than an earlier one, so rounds can overlap, and a retry is just another round. No number is reused, which is the mistake that etcd once made |
| A node votes only for its latest ledger of the partition | Vote unless a fence is known | An empty journal then proves nothing, even if a catch-up had a bug. An entry of a later ledger counts as a fence |
| The connection starts on the bookie port, and changes its thread at the first check | A sixth port | No configuration changes, and the handshake is that of 0.2.1. Only a connection's first check can wait for a sync |
| A shard connects at its first check | At its start | Before an upgrade is finalized, nothing new is sent. The first read of an epoch waits for one handshake |
| The tail that standbys probe includes the writer's round number | A count of checks per node | Only a majority is asked, so counts would drift apart, and one node's old maximum would hide the leader's progress |

## Evidence

`FenceCheckSimulationTest` freezes a leader's clock with replies in flight, replaces it, and delivers the replies in any order.
It must find a stale confirmation for each of seven planted bugs: a fence that a crash loses, one that the check does not see, an unchecked identity,
an unregistered disk, a verdict that counts for the next round, a reused round number, and a cached verdict.

Its first workload proved little: 2 confirmations per seed, and one planted bug was missed. Checks now come in bursts, so that some arrive while a round is in flight.

`FenceCheckConnectionTest` blocks the journal's thread and fills its queue, so that the lock of the fences is held too. Checks are answered, with and without TLS.

On real processes, a preloaded library stalled every fdatasync of one site's queue nodes for one second in three, for 21 s of 30. That was `peak.toml` at 10,000 operations/s on two sites with TLS, one run each on a busy machine:

| Build | Local read p99 | Its p99.9 | Multi-read maximum | Errors, failovers |
| --- | --- | --- | --- | --- |
| 0.2.1 | 811 ms | 999 ms | 1,020 ms | 0 |
| With the check | 3.0 ms | 44 ms | 16 ms | 0 |

A multi-read needs nothing but the check. I take the remaining slow local reads for session reads that wait for an import, but did not trace them.

## Cost

The figures are from `peak.toml` at 600,000 operations/s, on five sites with 20 pinned shards and an idle 32-core machine. They are single runs, and hosts differ by 15%.

| Step | Server cores | Answering threads | Local read p99 |
| --- | --- | --- | --- |
| 0.2.1, a commit per round | 11.1 | | 13.6 ms |
| A check as soon as the last has ended, with a pause that grew with its callers | 16.5 | 2.0 cores, and 2.8 waiting for a CPU | 7.5 ms |
| Shards work in cycles, and are answered on their own CPU; other changes too | 13.4 | 1.45, and 1.6 waiting | 6.1 ms |
| Less code per message (below); other changes too | 11.7 | Not recorded | 3.6 ms |

**Wrong guess: the pause.** It was 0.2 ms for each caller beyond the first, and I expected a busy shard to reach its maximum of 1.2 ms. The cost shows
that it did not. A caller is a pass of the event loop, not a read, and short rounds collect one or two passes, so no pause is a stable state too. The shard's own cycle now paces a busy shard. That left the
pause only the closed loops, which it can only slow, so it was deleted: with it, 48 unpipelined Redis connections got 38,644 reads/s, just below 48 per 1.2 ms.

**Wrong guess: a round is cheap.** The estimate was one core in all, at a round per 2 ms. A round has four messages, and each woke a halted virtual CPU.
A model in C, with two echo processes and one client, cost 52 to 57 us per round when all three ran on one CPU, including the client's sleep.
The busy machine on which it ran had no idle CPU, so it could not show the other case. It did show that a shorter scheduler slice changed nothing there.

So a shard on the queue node's machine is answered by a thread on the shard's own CPU, which `SO_INCOMING_CPU` reveals. The two changes of the third row were timed only together. This helps only where queue and storage nodes
share a machine and the shards stay on their CPUs. Requests from other machines share one thread, which answers many per wake-up; that is not measured.

A profile of the answering thread (39 us per round of two messages, on a busy machine) had 41% in system calls. The rest was spread over Netty's loop, pipeline
and allocator, and the codec. Each runs with cold caches, since the shard has used the CPU in between. So checks now skip Netty's allocator and
pipeline, their messages have arrays instead of maps, and the answering threads have no timer. Those were not timed one by one.

## A blocking thread per connection

The answering threads still took 1.2 cores, of which 0.4 were in user space and 0.25 in `epoll`. Each connection now leaves Netty at its first check, for a thread that only reads, decodes, answers and writes.
With TLS it continues the session's `SSLEngine`.

| | Netty's loops | Blocking threads |
| --- | --- | --- |
| CPU per message; one site and 8,300 messages/s, both builds at once on a busy machine | 26 us | 20 us |
| The main job at 1,000,000/s; idle machine, one run each | 1.23 cores | 0.97 |

I had expected half. In a profile, 90% of what remains is inside the two system calls: the context switch, and the delivery on loopback. A large site's queue node now has a thread for each shard, up to 2,048, and
loses the batching of one loop; that is not measured.

## One sync for a site's aligned appends: no gain

A site's leaders append at the same time, but their entries arrive spread over a sync or two. I let the node learn the size of those bursts, and wait up to 1 ms for the rest.
One site with four partitions switched that on and off every 5 s, four times each, on a busy machine:

| Per node | Syncs/s | Cores of the I/O thread | MB/s |
| --- | --- | --- | --- |
| Sync at once | 292 to 317 | 0.039 to 0.044 | 4.9 |
| Wait for the burst | 203 to 265 | 0.036 to 0.046 | 4.7 to 4.8 |

A quarter fewer syncs saved no measurable CPU, and would add to every commit's latency, so it was dropped. In that thread's profile, the write and the flush were a third,
and the progress file 5%. On this machine's ext4, each fdatasync also wrote the file's inode.

## Not built

| Option | Why not |
| --- | --- |
| One round for all shards of a storage node | A shard would wait for the slowest of the others, and be woken by another thread. With two shards per node it saves a third at best |
| A committed append that counts as a round | A shard has ten rounds for each append, and an append waits for a sync |
| Asking one node | Its fence would be needed in every failover, so a site could not lose that node and a leader together |
| CPUs reserved for the answering threads | Every round would still wake other CPUs, and the generator needs them at higher rates |
| Reading a local queue node's fences from shared memory | A real site has at most one of the three on a shard's machine, so only the benchmark would gain |
| Datagrams | No TLS |
