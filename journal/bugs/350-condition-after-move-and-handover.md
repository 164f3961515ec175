# 350. A forwarded conditional write ended unknown during a planned handover

State: fixed

Found by `check --scenario upgrade`, in one of 945,294 calls. It broke P20.

**How it showed.** Two clients at one site inserted the same key with "if absent", just as the insert site handed its partition over. The first insert moved the record to their site.
The second ended as `UNKNOWN` at its timeout. The forwarding node ran 0.2.1. The logs do not show single requests, so the cause is inferred from the times, and reproduced in the simulator.

**Cause.** A leader stops waiting for the reply to a forwarded write when it learns of the master's next epoch. If it forwards again and that attempt fails, it waits for the first one's refusal (T3).
If the record had moved to its own site, it tested the condition at once. With one attempt unresolved, that failure is not definite, because the record could be deleted and the attempt then commit.

**Fix.** A conditional write whose record is now local waits for that reply, until the attempt's timeout.

**Cost.** After a real failover at the other site, such a write waits up to 700 ms. Unconditional writes do not wait.

**What remains.** Nodes of 0.2.1 have the bug until they are upgraded. The check of P20 therefore excepts an unknown outcome of "if absent" or "if present" at a site that still has a storage node of 0.2.1, and no other.

**Test.** `HandoverScenarioTest.failureAtTheNewMasterWaitsForTheRefusalOfTheOldOne`.
