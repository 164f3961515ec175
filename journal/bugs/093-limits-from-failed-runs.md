# 93. Limits that were documented after failed runs

State: partly fixed; the rest is a limit

Fault checks found these cases, and the manual then listed them as limits. Only the failure of the writer in the second is fixed.
They depend on cold JVMs, busy CPUs or slow disks, so the tests that are expected to fail are simulations.

| Case | Run | Source |
| --- | --- | --- |
| Calls time out at a site that was just added or restarted | `site-replace`, seed 21008, 4 MiB | [Bursts and cold sites](../bursts-and-cold-sites.md) |
| One dead and one slow queue node pause writes | `slow-queue-node`, seeds 2 and 3 | [Fault sandbox](../fault-sandbox.md), [fault check](../fault-check.md) |
| A rolling restart fails requests on busy CPUs | `rolling-restart` | [Rolling restart](../rolling-restart.md) |

## One dead and one slow queue node

This case was not reproduced. `lineal check --scenario slow-queue-node --sites 3 --duration 1` passed its limit of 2 s with seeds 2 and 3, once each, at load averages above 120, and on an idle machine at `858e1427`, with write gaps of 995 and 1,603 ms.
The failed runs precede the [pauses in the filling of a spare](../queue-protocol.md#a-slow-node-that-fills-a-spare-segment). The manual's limit stays: a disk that is needed for the majority and is slower than the writes must delay them.

In `LedgerScenarioTest.writerSurvivesWhenANodeWithVerySlowSyncsBecomesNeeded`, one sync takes 1.2 s, and an entry waits for two. That failed the writer, until its 2 s [counted from the last commit](../admission.md#a-slow-disk). The entry still takes as long.
That simulation has no spare segments, so it shows the limit, but not the suspected cause of the failed runs.

## A restarted site

`ColdSiteScenarioTest.restartedSiteServesOrRefusesEveryWrite` is expected to fail. A site whose threads take 20 ms for a change serves five forwarded writes a second, but times some of them out after a restart with a backlog of 500 imports.
With a backlog of 1,000 and five local writes a second as well, no write had an unknown outcome at 2 ms for a change. Of 200, 15 had one at 5 ms, 19 at 10 ms and 43 at 20 ms, and none without the restart.

At a load average of 150, `CheckSiteChangesTest` failed once with 13 violations of P28. In the three that it printed, inserts at a site that had restarted 0.1 s earlier were refused as `OVERLOADED` after 250 ms, during a change of their prefix.
That is probably this case: a forwarded write counts in its window until the cold site has applied it. The history did not have the cause of the refusals, and now has.

The three ended within 0.1 ms of each other, as when a `CallQueue` finds an overload. It found one in any queue of 400 ms that did not shrink, which a fixed number of callers produces at a slow stage.
The queue must now grow, for three intervals (`CallQueueTest.queueOfConstantLengthCausesNoRefusal`). The failure of the check was not reproduced, so this cause is inferred.

The timeouts remain as a limit, which the figures above measure: they begin between 2 and 5 ms for a change, where a real node takes about 14 us.

## An added site, and a rolling restart

`site-replace` with seed 21008, 4 MiB and three sites passed once on an idle machine at `858e1427`. With seed 51, at a load average of about 250, one of 103,050 calls since the addition had an unknown outcome.

An added site and a rolling restart have no test of their own. I did not try them in the simulator, which has no cold JVM.
