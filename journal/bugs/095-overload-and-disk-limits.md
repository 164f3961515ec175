# 95. Unknown outcomes under overload, and disk use beyond its limits

State: open

The journal and the manual list these cases. Two now have a test. No fix was attempted.

| Case | State |
| --- | --- |
| Overload gives unknown outcomes instead of refusals ([overload between sites](../forwarded-overload.md)) | Open. `WriteBurstScenarioTest.writesBeyondTheCapacityAreRefused` is expected to fail. It covers forwarded writes, not those that expire in a client's connection |
| A lost insert stays on the disk ([tombstone purge](../tombstone-purge.md)) | Open. `LostInsertScenarioTest.lostInsertIsRemovedFromTheDisk` is expected to fail |
| The log exceeds `queue.max_size` during a takeover | Not reproduced in one attempt, below. No test |
| Whether a collapsed cluster recovers | Not checked |

## The burst

A site forwards 4,000 writes in 0.7 s to a master that takes 200 a second. 1,806 succeeded, 1,412 were refused, and 782 had an unknown outcome. Of a burst of 2,500 none was refused, so the limiter (O7) starts too late. The test has a smaller burst at a slower master.

That burst ends within 0.4 s, before any probe can have measured the master's rate, and the same burst must be admitted whole at a fast master (`OverloadScenarioTest`). An earlier refusal therefore cannot work.
The sender would have to hold requests back behind a window from the start, which limits every healthy link too. That was not built. An unknown outcome is never a wrong answer.

## The lost insert

Only a stopped replica has an insert when its master site is rebuilt. After its restart the key reads as absent, which is right, but the record is still on its disk 20 simulated minutes later.

## The log's size

One script filled three quarters of a survivor's log of 400 KB, and ordered the takeover of a site with 240 KB of records that the other survivor lacked. For 60 s the log stayed within 110% of its limit.
The script did not check that the takeover had reached its reissues, so this refutes nothing.
