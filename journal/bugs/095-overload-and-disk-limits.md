# 95. Unknown outcomes under overload, and disk use beyond its limits

State: partly fixed

The journal and the manual list these cases.

| Case | State |
| --- | --- |
| Overload gives unknown outcomes instead of refusals ([overload between sites](../forwarded-overload.md)) | Open. `WriteBurstScenarioTest.writesBeyondTheCapacityAreRefused` is expected to fail. It covers forwarded writes, not those that expire in a client's connection |
| A lost insert stays on the disk ([tombstone purge](../tombstone-purge.md)) | Fixed as [bug 195](195-lost-insert-stays-on-disk.md) |
| The log exceeds `queue.max_size` during a takeover | Partly fixed as [bug 196](196-takeover-exceeds-log-limit.md) |
| Whether a collapsed cluster recovers | Not checked |

## The burst

A site forwards 4,000 writes in 0.7 s to a master that takes 200 a second. 1,806 succeeded, 1,412 were refused, and 782 had an unknown outcome. Of a burst of 2,500 none was refused, so the limiter (O7) starts too late. The test has a smaller burst at a slower master.

That burst ends within 0.4 s, before any probe can have measured the master's rate, and the same burst must be admitted whole at a fast master (`OverloadScenarioTest`). An earlier refusal therefore cannot work.
The sender would have to hold requests back behind a window from the start, which limits every healthy link too. That was not built. An unknown outcome is never a wrong answer.
