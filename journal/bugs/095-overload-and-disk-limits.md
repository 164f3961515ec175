# 95. Unknown outcomes under overload, and disk use beyond its limits

State: partly fixed; the rest is a limit

The journal and the manual list these cases.

| Case | State |
| --- | --- |
| Overload gives unknown outcomes instead of refusals ([overload between sites](../forwarded-overload.md)) | Fixed for bursts of forwarded writes (`WriteBurstScenarioTest`), and for sustained overload by [one admission design](../admission.md). Open for writes that expire in a client's connection, after [an attempt that was undone](#a-burst-in-the-client) |
| A lost insert stays on the disk ([tombstone purge](../tombstone-purge.md)) | Fixed as [bug 195](195-lost-insert-stays-on-disk.md) |
| The log exceeds `queue.max_size` during a takeover | Partly fixed as [bug 196](196-takeover-exceeds-log-limit.md) |
| Whether a collapsed cluster recovers | It did in both runs of a model tester, after 26 and 76 s ([bug 91](091-unexplained-stalls-under-load.md)) |

## The burst

A site forwards 4,000 writes in 0.7 s to a master that takes 200 a second. 1,806 succeeded, 1,412 were refused, and 782 had an unknown outcome. Of a burst of 2,500 none was refused, so the limiter (O7) starts too late. The test has a smaller burst at a slower master.

That burst ends within 0.4 s, before any probe can have measured the master's rate, and the same burst must be admitted whole at a fast master (`OverloadScenarioTest`). An earlier refusal therefore cannot work.

**Fix.** The sender holds new writes back once 256 requests are unread at the master. That window grows with the rate at which the probes return. If they are late instead, O7 refuses the held writes, which have not been sent.
These are simulated bursts of 0.2 s:

| Writes | Master's rate | Timeout | Before: done, refused, unknown | After |
| --- | --- | --- | --- | --- |
| 600 | 50/s | 9 s | 444, 0, 156 | 256, 344, 0 |
| 600 | 50/s | 2 s | 95, 0, 505 | 95, 344, 161 |
| 4,000 | 200/s | 2 s | 377, 0, 3,623 | 256, 3,744, 0 |
| 4,000 | 1,000/s | 2 s | 1,964, 0, 2,036 | 1,200, 2,800, 0 |
| 4,000 | 100,000/s | 2 s | All done in 308 ms | All done in 415 ms |

That fix caused a regression, which a model tester showed on real processes: after a link had stalled for 1 s, 251 to 688 of 1,900 writes to an idle master got `OVERLOADED`. The silence counted as the probes' delay, so the held writes were refused at the heal.
A probe's age then started anew when a status ended a silence, and the tester's case had no refusal. A script in the simulator did not show it.

[Windows](../admission.md#windows-and-queues) have since replaced the probes. `ForwardWindowScenarioTest.stallOfTheLinkCausesNoRefusal` has the stall, and `WriteBurstScenarioTest.writesBeyondTheCapacityAreRefusedWithinTheDefaultTimeout` passes.
A master that cannot take 48 writes within their timeout still gives unknown outcomes. The table and the cost below are of the probes.

**Cost.** A large burst on an idle link takes further round trips, and some refused writes would have succeeded. Two imports of 150,000 rows into three sites took 8.9 and 6.7 s, against 6.4 and 5.5 s before, at a load average of about 75.

## A burst in the client

The client sends nothing on a connection with 4 MiB of unsent requests, and a write that expires while it waits for that is refused. But the frames of one pass of its I/O thread are not counted, so a burst of up to 64 MiB goes into one buffer.
With a node that read nothing in time, all 60 writes of a burst of 54 MB had an unknown outcome, although most had never left the client.

**An attempt that was undone.** Those frames counted too, so the rest of a burst waited in the dispatcher. On real processes and a loaded machine, 20,000 writes of 2 KB with a timeout of 300 ms had 15,825 unknown outcomes in one run before, and 744 and 5,737 in two runs after.

A model tester then showed a regression with no fault. 20 threads wrote 1 MB each in a loop over 200 Mbit/s, and 6 of 176 writes were never sent within their 10 s; before, none took over 2.6 s.
The dispatcher sends waiting calls by their index in `CallTable`, and new calls reuse the low indexes, so those at high ones starved once a pass no longer sent them all. A further attempt needs a queue in call order for each connection, which was not built.

It would not help the writes that expire in the sockets' buffers (`WriteBacklogTest.writesThatExpireInTheSocketAreRefused` is expected to fail). The node drops each and says so, but only after the deadline, at which the call must end.
Until then the client cannot tell it from a write that the node has just read. Not built: waiting beyond the timeout, which breaks its promise, and a window of unread writes, which would only lower the number and would slow every burst.

**The limit, measured.** The largest burst that a client admits by default, 28,000 writes of 2 KB, went to two shards on an idle machine:

| Timeout | Done; refused; unknown |
| --- | --- |
| 2 s, three times; 1 s; 0.5 s | All done, within 453 ms |
| 0.3 s | 13,954; 3,850; 10,196 |
| 0.1 s | 0; 1,212; 26,788 |

A write that had [waited for its predecessor](../jitter.md#the-second-detector) also expired in the socket. It is now refused.
