# Catch-up: what limits it, and what it costs the other sites

`catch-up.md` left four things open: p99 at the other sites, arriving users, a small log, and very hot keys.
The runs here use `lineal bench --fault cut-site` with three sites, on 8-core virtual machines. *Shared* means
one machine for everything; *separate* means one for each site, the proxy and the generator. Each figure is
one run, and the machines' speed drifts between runs.

## Separate machines have their own noise

Their network drops packets in bursts. TCP's retransmission timeouts then gave arriving users 600 to 870 ms at
random moments, and once closed a healthy link after 3 s; I first took these for the forwarder's 700 ms retry.
Later runs set `tcp_rto_min_us=20000` and a `tcp_wmem` maximum of 1 MB. Five sites at 140,000 writes/s through one
proxy saturated its machine's network before any cut, hence three sites.

## A copy was followed by another, for ever

At 150,000 writes/s a copy reached 60%, and then showed 42%: one partition had ended its copy and begun the
next, although its sources had 5 GB of extended retention and used 1.3. They kept that retention only while
the receiver reported a copy. The moment it ended, they trimmed the backlog that was about to be replayed. So a
catch-up converged only if a copy was shorter than the *normal* retention. A source now keeps the extended
retention for any reachable site that is more than one trimming interval behind. That needs no state at the
receiver, so it also holds across its failovers. The simulator had not noticed, because its copies take no time.

## A small log

A copy passes through the receiver's log, which a checkpoint must free, and a checkpoint waited 11 s for its
write IDs to expire. With `queue.max_size` = 256 MB, 600,000 records, 14,000 writes/s and a cut of 100 s (shared):

| Build | Result | Largest log |
| --- | --- | --- |
| Before (`catch-up.md`) | 8 MB/s; not caught up after two minutes | 466 MB, if full at the heal |
| An overdue checkpoint stores the IDs and skips the wait; the copy pauses near the limit | 9 MB/s; 77% after 86 s | 220 MB |
| A checkpoint is also overdue when the copy is about to pause for it | Current after 27 s | 237 MB |

The second row gained nothing because "overdue" counted the bytes since the checkpoint began, and a paused copy
adds none. The pause applies only while some reachable site is not copying, so two full sites cannot wait for
each other; those two can still exceed the limit. Convergence still needs the sources' extended retention to
outlast one copy.

Storing the IDs had a safety bug, which a review found within minutes: I stored key hashes, and those are seeded
per process. After a real restart a retry could have been applied twice. The simulator has one process, and so one
seed. The checkpoint now stores the seed, and a unit test restores from a foreign one.

Rejected: importing copies by reference, which would need no log. A replica that missed one pushed page could
then accept the copy's last entry, and proving that it cannot was more than this case is worth.

## Very hot keys

A record travelled with all its write IDs of the last 11 s, at most 250,000. A key above 22,700 writes/s stopped
every copy at its slot, with the receiver asking again in a tight loop.

| Option | Verdict |
| --- | --- |
| Compress the IDs | Moves the limit to about 70,000/s, and each move then stalls ten replicas for longer |
| Limit every key to 22,000/s | Punishes the common case, in which nothing needs the IDs |
| **Send IDs to another site only if the record's last mutation is a move** | Built. A site becomes master only through a move, which brings all IDs |
| **Limit the key to 20,000/s while a standby's copy or an explicit move waits** | Built |

With about 33,000 writes/s on one key and its leader killed (two sites, shared), the restarted node was current
and leading again after 17 s. Meanwhile 13,000 writes/s were refused with `OVERLOADED`. The explicit move has only
a unit test of the limiter.

## Arriving users

A master attached the record only if it considered the stream behind, and a backlog within the window did not
count, so the user's site asked a second time. That site now compares its imports with the sequence that the master
announced one tick earlier, and asks with its first forward. At 200 Mbit/s (shared), the slowest request fell from
335 to 350 ms in three runs to 211 ms, against a limit of 220. At 1 Gbit/s it is still 293 ms; there the site's own
local writes had gaps of 150 to 250 ms, so I attribute the rest to the saturated machine.

## What the other sites feel

I expected the sources' scans to be the cost, and added `replication.copy_bandwidth`. Two runs on separate machines
at 50,000 operations/s without it, and one with it, gave a local read p99 of 24 and 22 ms against 14, but the healthy
p99 varied from 4.5 to 20 ms between the same runs. So its gain is not established. It did cost bandwidth at first:

| Shared, 1 Gbit/s | Link use | Local read p99, before and in the catch-up |
| --- | --- | --- |
| No limit | 84% | 3.2; 48 ms |
| Limit, and checkpoints spaced by the extended retention | 72% | 6.1; 76 ms |
| The same, with credit for late timers | 72% | 6.5; 63 ms |
| Pages finished one by one, and asked of the source with the fewest outstanding | 81% | 9.2; 71 ms |

A profile showed the sources' shard threads a quarter busy during the copy. The high p99 comes almost wholly from the
first seconds after the heal, when the *healthy* sites import the returning site's own backlog at full speed, and
the JVM deoptimizes the apply path as it meets new branches (about 60 times in 0.7 s). A limit of 32 MB/s on replays
would not have stretched that backlog, so I did not build one. The full-size run showed that this was a mistake.

## The full size

181 million messages behind, at 150,000 writes/s (`failure-runs.md` has the command and the figures).

| Run | Cap per link | Copy | Outcome |
| --- | --- | --- | --- |
| 1 | 500 Mbit/s | 107 s | One partition pair took 50 s and the other 105, which I could not explain. 68 MB/s arrived against 57 of live writes. About 0.5 million behind `us-west` when the load ended after 317 s; no audit |
| 2 | 1 Gbit/s, proxy on another machine | 74 s | The site had `us-west`'s mutations after 106 s, but all replicas were current only after 304 s. Exact |

The 200 s in between were lost at a healthy site. `eu-west` returned with 4.6 GB of its own writes. 18 s after the
heal a standby at `us-east` was 210 entries behind, beyond its leader's history, and began a copy. Seven seconds later
that site's replicas began to fence each other, and for 10 s more standbys fell back to copies; the last began 132 s
after the heal. The site refused 2.3 million requests meanwhile. Run 1, with half the bandwidth, logged no change of
leader at the receiver and had a few dozen errors. I did not profile run 2, so why leaders missed their heartbeats is not known.

## Open

`catch-up-pacing.md` continues this entry, and closes the first point.

- **Replays need the two limits that copies have**: a rate of the live writes plus an allowance, and a pause while a
  standby's window is full. The second must not let a frozen standby stop replication for its 5 s timeout.
- p99 at the other sites has met its limit only at 200 Mbit/s.
- Not tried: JVM options that avoid the deoptimizations; compressing pages; five sites at the full size.
