# 141. Eight slow consumers took all pull slots of a partition

State: fixed

A model tester suspected it from reading. It was then shown in the simulator, not on real processes.

## How it showed

While eight pulls waited for another site's log, a pull of a consumer that had everything was refused as `OVERLOADED`.

## Cause

`FeedSource` had one limit of eight pending pulls, and a pull that asks another site holds its slot for up to 4 s.

## Fix

Pulls that need a scan, a log or another site have a limit of their own. Those that the history in memory can answer no longer compete with them. Slow consumers still share their eight slots.

## Cost

Up to eight more pages in memory for a partition.

## Test

`FeedScenarioTest.consumersThatWaitForAnotherSiteDelayNoCurrentOne`.
