# 470: A busy leader never gives its partitions back

**Found by** `StockClientsTest` in CI, where a restarted node did not lead again within two minutes. It was in no release.

**Cause.** Since writers that await their replies [append without a pause](../closed-loops.md), a log can grow by thousands of entries a second. At each tick the leader compared its newest position with the standby's last status,
which is up to 50 ms old, and allowed 64 entries. The phase between the two nodes' ticks is fixed, so a current standby could look behind at every tick. It then was no successor, and did not count as synchronized.

The CI run's node logs were gone, and eight repetitions on processes passed, so this cause is inferred from the code and shown in the simulator.

**Fix.** The lag is computed when the status arrives. The limit of 250 ms on a status's age stays.

**Cost.** A standby that freezes counts as current for those 250 ms, as it did at 125 entries a second.

**Test.** `BusyLeaderScenarioTest` tries five phases. Three fail without the fix.
