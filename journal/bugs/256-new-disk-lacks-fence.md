# 256. Just after a change of its ensemble, a new disk can lack a log's fence

State: fixed

A model tester (queue) noticed from reading that the last ledger can then be on fewer nodes than `CatchUpRule` assumes. It was not run on a cluster.

**Cause.** A log grows from the nodes A, B, C to A, B, C, D, and its old ledger is fenced on A and B. A loses its disk before the repair has spread that fence, and catches up from C and D, which is enough for an ensemble of four.
A replaced leader can then commit on A and C, in a ledger whose end is already fixed, and that write is lost. A relocation has the same gap.

The entries themselves are not at risk. The chain has the ledger's end, so a read of an entry that A lacks fails or goes to B, and the planner takes no further step until the ready holders have it.

**Fix.** A catch-up fences every ledger that the chain in ZooKeeper has closed, whatever its peers have.

**Cost.** None if the node has those fences, which is the usual case.

**Test.** `DiskFaultTest.emptyDiskFencesTheLedgersThatTheChainHasClosed` advances the chain while no node has the fence. Without the fix, the old writer committed.
