# One fault framework for `bench` and `check`

## The problem

`lineal bench --fault` and `lineal check` each had a package `fault` with a `Scenario` and a `FaultContext`, 1,379 and 3,274
lines. Both killed, froze and wiped nodes, cut links, and added and removed nodes. The two copies had diverged: only the check
noticed that a node had exited by itself before its kill, and only the check timed its faults in a log.

## Options

| Option | Result |
| --- | --- |
| One list of scenarios for both commands | Not built. A check's scenario draws its targets from a seed and is judged on a history. A benchmark's fault has a fixed site and duration, and computes figures between its steps. Almost every scenario would have had two bodies |
| `lineal-bench` depends on `lineal-check` | Not built. No file moves, but the benchmark would depend on the sandbox, the history checker and backups |
| The injection moves below both | **Chosen** |

`io.lineal.cluster.fault` now has `FaultContext`, `FaultLog`, `NodeFaults`, `WanFaults` and `MembershipFaults`. A fault takes a
step that runs while it lasts: the check sleeps there, and the benchmark measures. The check adds `Scenario` and `CheckContext`,
and the benchmark `FaultMeasurement` and `BenchContext`. Options, figures, bounds and the history's format are unchanged.

## A wrong guess: the size

We expected to delete hundreds of lines. But the two packages shared only the injection; the rest is scenarios on one side and
figures on the other. The first commit made the code longer.

| Change | All lines | Without imports, comments and blank lines |
| --- | --- | --- |
| The shared package | +64 | -11 |
| One base class for the measurements; one `Endpoint.Target` for three getters; the check scans with `NodeReplica` | -66 | -53 |
| `recordFault` by node or site; one way to connect to a site | -16 | -22 |
| Total | -18 | -86 |

The gain is that a fault has one implementation, not the size.

## Where sharing would have weakened a measurement

- `NodeFaults.killNode` returns when the node is ready. `cut-site-kill-receiver` must sample the logs' size in that time, so it
  uses `sendKill` and starts the node without waiting.
- `Polling` starts with an interval of 5 ms. The benchmark keeps its fixed 250 ms for the status of the whole cluster, whose
  latency it is measuring.
- The check gives a recovery 3 minutes, and the rebuild of a large node takes longer. The timeout is a parameter, and the
  benchmark passes the duration of its load.

## Repetition that stays

| Pair | Why |
| --- | --- |
| `RecordCodec`, `FieldValues` | The benchmark's values are binary, and one CRC pass verifies a record. The check's are text, because they pass through JSON and Redis, and take 51 lines |
| `Audit`, `Auditor` | One compares each record with a table of millions of keys. The other adds reads to the history. Both scan with `NodeReplica` |
| Two `RespConnection` | The peers' is an asynchronous Netty client that must saturate a server. The check's blocks, and has TLS and `AUTH`, in 85 lines |
| `FrameAssembler`, `FramedConnection` | The server accumulates with one call of Netty's cumulator, and must be able to stop between two frames. The client's assembler consumes every whole frame |
| Three `Sockets` | They shared only the name. The check's is now `BlockingIo`, and the peers' `SocketOwners` |
| The `with` methods of `ClusterOptions` | The usual form for a record |

## Do the faults still happen, and do the checks still fail?

Each ran once, on three sites on one overloaded machine (a load average of 100 or more on 32 cores), so the latencies mean nothing.

- **14 scenarios of the check passed**, with `--duration 10`: `frozen-leader`, `empty-disk`, `resize` and `link-down` after the
  first change; `crash-before-publication`, `interrupted-resize`, `old-disk`, `site-takeover`, `feed-rebuild` and `random` after
  the second; `rolling-restart`, `site-drain`, `backup-restore` and `hung-disk` after the third.
- **10 of the benchmark's 15 faults ran**, on 50,000 records, with no wrong answer and no diverged replica. `kill-storage`,
  `kill-queue`, `wipe-storage`, `freeze-storage-and-zookeeper`, `cut-link`, `lose-site` and `cut-site-kill-receiver` passed.
  `cut-site`, `replace-queue` and `resize-storage` missed p99 bounds, which the same runs also missed outside the fault.
- **A planted bug.** With a lease that never expires, `frozen-leader` failed with two violations of R2.
- **A bad setting.** With `failover.suspicion_timeout=3s`, `freeze-storage` failed with a write gap of 3,353 ms against 1,000.
  We expected `cut-from-queue` to fail at 5 s too, but it passed, with two failovers: they evidently do not wait for that timeout.
