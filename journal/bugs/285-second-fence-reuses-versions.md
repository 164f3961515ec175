# 285. A lost write that reappears at a second fence gets too low a version

State: fixed

Found in the simulator by a model tester (test coverage), who wrote the missing test of K4 for [bug 100](100-gaps-in-test-coverage.md). It was not run on real processes.
It needs a log of an earlier release, with imports by reference, and two lost sites.

**How it showed.** Site 0 writes version 4 of a key, which only a paused standby of site 3 has. Site 1 takes site 0 over, raises the key from 3 to 500,000,003, and acknowledges version 1,500,000,004.
It is lost before any site has copied from it. The standby returns, and site 2 fences site 0 again and merges version 4.

| Version 4 is | Result |
| --- | --- |
| A move to site 2 | It is reissued unchanged. The next write gets version 5, although clients have seen 1,500,000,004. Site 2 takes that write even before the takeover has ended |
| An update | It is raised to 1,500,000,004, so that version has two contents. A condition on the lost one would succeed |

**Cause.** `TakeoverReissue` raises only records that name a fenced site, and by one half step above the first versions of the two fences. It does not count the half step of the earlier takeover,
from which the lost successor has continued.

**An attempt that failed.** Raising the move like a record that names its origin turns the first case into the second.

**Fix.** A record whose last mutation an earlier takeover has lost is raised like one that names its origin, and by a further quarter step; after two such losses by another eighth, and so on. The fractions stay below a whole step, which the successor's first write adds (K7).
A reappearing move may have reached its target, which may have written the record since. So the finalizer now merges from every survivor whenever it raises records, and the target stops writing when it appends the second fence, not when it commits it.

**Cost.** A second fence can take one more merge for each survivor. The simulator's checker knows the new increase.

**Tests.** `AfterTakeoverScenarioTest.versionsRiseAboveThoseOfALostSuccessorAlthoughALostMoveReappears` and `lostWriteThatReappearsDoesNotTakeAVersionOfTheLostSuccessor`. The two changes for the move's target are from reading, and have no test.
