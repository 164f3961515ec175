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
