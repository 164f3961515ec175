# 241. A replica that restarts at a cut-off site follows that site's wrong clocks

State: fixed

A model tester (history) suspected it from reading. The simulator showed it; it was not run on real processes.

**How it showed.** Both clocks of one of three sites were a year ahead, and ignored. The site was cut off, and its standby restarted. That replica's expiry clock then left the true time, so as a leader it would have deleted records early.

**Cause.** A running replica keeps the other sites' last readings during a cut. The new process adopted the right time from its leader, but its only vote was that leader's wall clock, which it followed at twice the real rate (E5).

**Fix.** In a cluster of several sites, a process that has adopted a time keeps to it until it has read another site's clock. A cluster's only site still votes with wall clocks, so that it follows a correction of all of them.

**A first fix failed.** It let the local replicas vote with their confirmed clocks. A model tester (review of fixes) restarted the site's nodes in turn, on real processes. A new process voted with its wall clock until it had adopted the time,
so 6 of 872 times to live were a year too long. With clocks behind, the two replicas also drifted by 2.3 ms a second, because each followed the other's delayed reading.

**Cost.** Such a replica ignores a jump of its site's clocks until the cut ends, as its running peers do.

**Test.** `WrongClockScenarioTest.replicaThatRestartsAtACutOffSiteIgnoresTheWrongClocksThere` and `timeToLiveIgnoresTheWrongClocksOfACutOffSiteInARollingRestart`.
