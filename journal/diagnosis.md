# Hot keys, slow requests and the status page's headline

## The problem

An operator could see that a percentile had risen, but not which key or which step was the cause. The main job must not pay for the answer,
and keys are secrets: a session token is a key, and an erased e-mail address must not survive in a log.

## Where the time went

Every request that a leader cannot answer at once becomes a `Call`, and each routing of a call already reads the deadline clock.

| Option | Verdict |
| --- | --- |
| Trace a sample of the requests | Not built. It misses the rare slow request, which is the one that matters |
| Time the whole request in the server, around the replica | Not built. It needs two more clock readings, and cannot see the steps |
| Reuse the router's reading, and note on the call what it waits for | Chosen |

A cached read takes no part. A call has four more fields, and allocates a map only if it waits 1 ms for one cause and then for another, or is slow.
The clock is read once more per log entry with own writes, per tick and per reply from another site. Without the reading per entry, a write that was
acknowledged just after a pause would look fast, because its commit is handled before the next tick. `SlowRequestScenarioTest` has that case.

Because the record is made in the replica, it covers all three interfaces with no code in any of them. The price is that the time in a socket and
between retries is missing. A second entry from the front ends would have it, but would list most slow requests twice.

A ring of the last N slow requests, as in Redis, was rejected on paper: a tenth of the main job's writes cross the WAN, so the ring would hold a few
milliseconds of healthy traffic. A higher threshold would hide a 30 ms disk read. The log keeps the five slowest of each cause in each 10 s instead, which is at most
1,800 entries and needs no setting. A slow request that does not rank reads one volatile field and takes no lock.

## Hot keys

One request in 32 goes into a Misra-Gries summary of 512 keys for each 10 s. The interval is random: the latency sampler's fixed 61 would report a
false hot key for a client that cycles through 61 keys. Space-Saving was rejected because it overcounts, and so names cold keys under uniform traffic.

In a loop over 65,536 requests with a skewed choice of 2 million keys, the sampler cost 12.3 to 14.5 ns of thread CPU time and 1.6 allocated bytes per request
(six runs of 100 million, one thread, on a busy machine). Only the sampled requests allocate. The main job takes about 25 µs of CPU per request.
It was not timed with and without diagnosis.

## Who may see keys

The `read` right, within the identity's prefixes. `admin` was considered, but a scan already lists the same stored keys, and the page would need an
admin token in a browser. `read` does now also show keys that were requested and never existed.

## The headline

Three alerts had no source that a node could see.

- Certificates: the status has the expiry time.
- Failovers: the counter starts again with the process, and the usual cause of frequent failovers is a process that dies. Nodes keep them in `monitoring.json`.
  Exchanging them between nodes was the alternative, and would have needed a new message.
- `verify` wrote only a file for the node exporter. It now sends each result to the partition's replicas. At first that needed only `verify`'s own right,
  so any identity that may read everything could hide a difference from the headline. It now needs `admin` too, and is audited. The alert never depended on it,
  so a background `verify` can keep a read-only token. A right of its own would have served only this command.

For the charts' history, each node keeps its counters of five minutes. The page computes old and new points with the same code.

## Smaller findings

- The notes said that much of the list of small faults was fixed. On a running cluster, none of the HTTP, Redis and command items was.
- A 300 MB Redis value got `TRYAGAIN` because the decoder skipped its bytes, while the connection's budget still counted them.
- node-redis 6.4 stalled for 6.08 s after a kill, and for 1.07 s with `topologyRefreshOnReconnectionAttemptStrategy: 500` (one kill, four keys each, one machine).
  The delay is the client's own timer, and a dead node can send no redirect, so the manual names the option.
- Of 272 variants of import, configuration and workload files, the only ordinary ones that were refused had an expiry time with a space or an offset such as `+0000`.
  A row of totals is imported as the key `Total`; nothing distinguishes it from a record. That stays: its label depends on the language, a real key can have that name,
  and a last row that equals the sum of the others is common in small files. Skipping it would lose a record, and a refusal would come only after all other rows were written.
