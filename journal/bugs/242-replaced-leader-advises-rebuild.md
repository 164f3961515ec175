# 242. A replaced leader that resumes advises a rebuild

State: fixed

Found by a model tester (review of fixes), twice in one history check. No release has it.

**How it showed.** A leader resumed after SIGSTOP, and logged the error "has lost log entries ... start the site on its current disks, or rebuild it". Nothing was lost.

**Cause.** Another site had its successor's mutations, which looks the same as a log that was rolled back (F12). Only the commit of the new log ID tells the two apart, and the error was logged before it.

**Fix.** `MembershipExchange` logs the error after that commit. It has no cost.

**Test.** `ClockScenarioTest.replacedLeaderThatResumesReportsNoRollback`, through a counter beside the log statement.
