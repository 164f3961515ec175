# 240. A clock error of about 2 s lets a retry apply twice

State: fixed

A model tester (history) suspected it from reading. The simulator showed it; it was not run on real processes. The fix of bug 21 caused it, and no release has it.

**How it showed.** The leader's clock error alternated between 1.8 and 2.2 s while another key was written. After 4 s, the retry of an acknowledged write took a second version.

**Cause.** Up to 2 s, an entry has the leader's wall time, and above that the peers' median. At an error near that limit, entry times therefore jump back and forth by 2 s.
The log time, by which write IDs expire (T1), counted each forward step as 200 ms and each backward step as 0, so it ran many times too fast.

**Fix.** A backward step subtracts as much as a forward one adds. Log time can then only run slow, which keeps IDs longer in a replay; a running replica also expires them by its monotonic clock.

**Test.** `WrongClockScenarioTest.writeIdOutlastsAClockErrorThatAlternatesAroundTheTolerance`.
