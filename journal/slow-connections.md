# Slow connections and fuzzing

The promise: no parser needs much memory for bad input, and slow or idle connections cannot exhaust
a node. Each port had limits and unit tests for them, but nobody had added the limits up. `lineal-fuzz`
therefore tests a real process with the smallest heap that a node is given (384 MiB, with 1 GiB of direct
memory) and 4,096 file descriptors. The parsers run in a JVM with 128 MiB of heap and 32 MiB of direct memory.

    bin/test --projects lineal-fuzz --also-make -Dtest='*FuzzTest,SmallNodeTest'

## What the tests found

Each row was run against the code before its fix.

| Input | Before | Cause and fix |
| --- | --- | --- |
| 1,200 native connections that each ask for three 1 MB records and do not read | The node exited with `OutOfMemoryError` | A read that arrives at the wrong shard is answered with a copy on the heap, and only the requests were counted. At most 16 MiB of records now travel to one shard |
| 4,196 idle connections | `Too many open files` | The limits were constants: 20,000 + 2 x 4,096. A native connection above its limit also stayed open until its Hello. They now follow the descriptor limit |
| A long Redis pipeline, then a half-close | The connection was closed with replies still owed | Netty's epoll transport fails a channel that resumes reading after the end of its input. Found by the fuzzer, in its first 1,000 inputs |
| 1,000 HTTP connections with 5,000 short headers each, then closed | `NullPointerException` in an event loop task | A task that was scheduled before the close ran after it |
| A 7 MiB JSON line of short members | `OutOfMemoryError` in the test JVM | The field count was checked after the row was built |

Incomplete large writes on all three ports, and unread Redis and HTTP replies, passed before too.
I had expected the incomplete native writes to fail.

## What reading the code found

These were fixed without first showing a failure.

- The native buffer limit was 256 MiB for each shard whatever the memory, and a 200 ms timer checked it.
  A timer does not run within a pass, so growth triggers the check now. Each eviction also searched all
  connections for the largest; they are sorted once.
- Clients at the connection limit kept other nodes out too. A fifth of the limit is now for nodes alone.
- The handshake timeout counted silence, so one byte every 4 s extended it for hours.
- A header of three bytes becomes about 150 bytes of objects, and a Redis word of two bytes 24. Both are charged now.
- Idle connections could fill the HTTP port for 10 minutes, and so fail its health probes. While a port is
  full, the idle timeout is 30 s.

## The fractions

| Resource | Native | HTTP, Redis: each | The rest |
| --- | --- | --- | --- |
| File descriptors | 1/2 | 1/8 | 1/4 for RocksDB and the queue |
| Shared buffers | Half the heap size, in direct memory, of which there is twice the heap | 1/12 of the heap, since a growing body needs up to three times its size | |
| Connections by memory | | One for each 512 KiB of heap | |

By estimate, a front end's connection holds at most 200 KiB outside the shared budget: its 32 KiB
allowance, one socket read, and an incomplete command's words. At 2 GiB of heap all limits on the front ends are as before.

## Limits of this work

The fuzzer mutates valid samples and has no coverage feedback. Messages between nodes are not fuzzed. A
client that keeps its connections active can still hold all of a port's slots; there is no quota for each identity.

## Probes on a full port

3,000 idle HTTP connections filled a port, and every health probe failed, so an orchestrator would restart a healthy node.

| Option | Result |
| --- | --- |
| A port for probes | One more address to configure, and idle connections fill it too |
| Close the least recently used connection | Under real overload it resets working clients between requests, and a new probe is the only idle connection |
| Connections beyond the limit get one request, and a new one replaces the oldest | Chosen: `OverflowConnections`. Established clients are untouched |

A request that has started must not be cut off, or a write's outcome would be unknown. So at most 32 of those connections run
one, and cannot be replaced; probes need no such slot.
