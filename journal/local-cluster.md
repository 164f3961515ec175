# Running 26 JVMs on one machine

## Finding processes

A pid file is stale after SIGKILL, and does not exist yet if the launcher dies just after the fork.
So there is none: every process carries `-Dlineal.cluster=DIRECTORY` and `-Dlineal.process=NAME`, and
the launcher searches for them. Two traps:

- `ProcessHandle` reports no arguments for a command line over 4 KiB, so the class path travels in
  the environment.
- A killed JVM loses its command line before it releases its ports, and stays a zombie if nothing
  reaps it. "Exited" therefore means gone, or a zombie with one thread.

Handles are remembered and verified, so the search runs only when one is missing.

## Leaving nothing behind

Nodes could watch a pipe from their owner, but a frozen node cannot, and servers should hold no test
hooks. A 27th small process watches it instead, and also deletes a temporary directory. `cluster
start` uses the same watchdog until the cluster is ready, which makes an interrupted start clean up.

## When a start is complete

The first rule was "every partition has a leader and a standby". It returned with all four partitions
on one node at two of five sites, because the node that starts first takes them; the handovers came
5 s later, during whatever the caller did next. A start now also waits for the preferred leaders.

## Application class-data sharing: measured, not used

CPU seconds per process until ready, with C1 and the serial collector, one site, one run each, on a
busy machine:

| | Storage node | Queue node |
| --- | --- | --- |
| The JDK's default archive | 4.0 | 3.2 |
| An archive of the 15,700 class-list entries that nodes load | 2.6 | 2.1 |

That saves about 30 CPU seconds per five-site start, or 15 s on two cores. But the archive needs a
training start (13 s) and a dump (11 s) after every build, so the first `demo` of a fresh clone, which
is the case that matters, would be slower.

## The configuration parser

The plan was Jackson's TOML module. It parses into a tree before binding, so only syntax errors have
a line. tomlj keeps the position of every key, and `TomlSection` adds it to every error.

## Two cores

`demo` under `taskset` with two cores takes about 145 s, 80 s of them to start, and 4 GiB. Its answers
are right, but the cores are saturated: a local read takes about 80 ms at p50. Other jobs kept the
machine's load average near 65, so these figures are indicative.

The generator took 0.64 cores at 1,000 operations/s. I blamed the search for processes, wrongly: it was
the generator's 0.3 ms tick, which now sleeps until a request is due (0.15 cores at 500 operations/s).
Latency did not improve, because an idle cluster took 1.2 cores on that machine: shard threads 0.49
(2,100 wake-ups/s), the proxy 0.17, queue nodes most of the rest. Longer heartbeat and ZooKeeper tick
intervals on small machines are the next thing to try.
