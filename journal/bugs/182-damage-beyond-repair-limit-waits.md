# 182. Beyond 1,024 repairs, damage waits until it is read or cleaned

State: fixed

Known from [the store's review](../store-review.md), as one case of [bug 92](092-waits-and-needless-copies.md). It was reproduced in the simulator.

**How it showed.** A standby's store reported 1,100 damaged records at once. Those beyond 1,024 stayed damaged.

**Cause.** `RecordRepairer` bounds its memory by dropping further reports.

**Fix.** After it has dropped one, it scans the partition in the background for placeholders. The scan pauses while 512 repairs are open.

**Cost.** One read of the partition after such damage. A restart forgets the scan, and the store then reports the records again when they are read or cleaned.

**Test.** `RepairScenarioTest.damageBeyondTheConcurrentRepairsIsRepairedWithoutAnotherRead`. Its first version restarted the standby, and passed without the fix, because the simulator reads every key after a restart.
