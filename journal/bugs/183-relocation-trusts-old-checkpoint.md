# 183. A relocation trusts the checkpoint of an old disk

State: fixed

From a model tester's lead (replicas). The state was reproduced in the simulator, but no loss on running nodes.

**How it showed.** A replica returned with old files, copied from its leader and became readable, while its only checkpoint was older than the trimmed log. Its node announced it as checkpointed,
which lets a relocation drop the old replica (N2). With one replica, a crash before the next checkpoint would leave the site none that can replay its log.

**Cause.** `ReplicaRunner.publishState` counted any checkpoint.

**Fix.** A checkpoint counts only if it is not older than the replica's last copy from its leader.

**Cost.** Such a relocation waits for the checkpoint that the copy requests.

**Test.** `TrimmingScenarioTest.checkpointOfAnOldDiskIsNotUsableAfterACopy`. It covers the replica's answer, not the node's announcement.
