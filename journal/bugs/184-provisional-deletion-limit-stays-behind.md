# 184. A deletion limit that started on a wrong clock stays behind

State: fixed

Found by the simulator (seed 940), after other changes had shifted its random numbers.

**How it showed.** In a new cluster, one standby's clock was 342 s behind. Although every node then confirmed the right time, no site had deleted the expired records after 60 s.

**Cause.** A leader whose log has no deletion limit starts a provisional one after 5 s, at its lower estimate of the time. The confirmation kept that value, every replica adopted it, and it caught up only at twice the uptime's rate.

**Fix.** A provisional limit starts again at the confirmed time, as it would have if the confirmation had come first. A stored limit still never jumps.

**Cost.** None.

**Test.** `DeletionLimitTest`.
