# 93. Limits that were documented after failed runs

State: open

Fault checks found these cases, and the manual then listed them as limits. **None has a test that is expected to fail, only one was run again, and no new fix was attempted.**
They depend on cold JVMs, busy CPUs or slow disks of real processes, so a test of them could pass by chance.

| Case | Run | Source |
| --- | --- | --- |
| Calls time out at a site that was just added or restarted | `site-replace`, seed 21008, 4 MiB | [Bursts and cold sites](../bursts-and-cold-sites.md) |
| One dead and one slow queue node pause writes | `slow-queue-node`, seeds 2 and 3 | [Fault sandbox](../fault-sandbox.md), [fault check](../fault-check.md) |
| A rolling restart fails requests on busy CPUs | `rolling-restart` | [Rolling restart](../rolling-restart.md) |

## One dead and one slow queue node

This case alone was run again, and was not reproduced. `lineal check --scenario slow-queue-node --sites 3 --duration 1` passed its limit of 2 s with seeds 2 and 3, once each, at load averages above 120.
The failed runs precede the [pauses in the filling of a spare](../queue-protocol.md#a-slow-node-that-fills-a-spare-segment). The manual's limit stays: a disk that is needed for the majority and is slower than the writes must delay them.
