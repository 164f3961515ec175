# 93. Limits that were documented after failed runs

State: open

Fault checks found these cases, and the manual then listed them as limits. **None has a test that is expected to fail, none was run again for this entry, and no new fix was attempted.**
They depend on cold JVMs, busy CPUs or slow disks of real processes, so a test of them could pass by chance.

| Case | Run | Source |
| --- | --- | --- |
| Calls time out at a site that was just added or restarted | `site-replace`, seed 21008, 4 MiB | [Bursts and cold sites](../bursts-and-cold-sites.md) |
| One dead and one slow queue node pause writes | `slow-queue-node`, seeds 2 and 3 | [Fault sandbox](../fault-sandbox.md), [fault check](../fault-check.md) |
| A rolling restart fails requests on busy CPUs | `rolling-restart` | [Rolling restart](../rolling-restart.md) |
