# 191. `site add` returns while a cut-off site's writes are missing

State: fixed

A lead from reading, by a model tester of sites. The test then showed it.

**Cause.** A new site serves once it has what the *reachable* sites have (A2), and the command returned at that point.

**Fix.** The command also waits until each partition has been at most 2 s behind every site that served at its start, and names a site that is unreachable (`AdditionProgress`).
The new site itself still serves meanwhile: it is as current as the others, and if it stayed `COPYING` it could not vote in a takeover of the cut-off site.

**Cost.** The command waits for the end of such a cut.

A later model tester saw by reading that a cut-off site was still skipped if one of its partitions was `LOST` or `REBUILDING`. One partition that may have writes now suffices (`SiteChangeProgressTest.newSiteWaitsForASiteOfWhichOnlyOnePartitionIsLost`).

**Test.** `SiteCommandFaultTest.checkPrefixRemovalDuringCut` runs the command during its cut.

**A site that had restarted.** A model tester (site recovery) showed that the first fix skipped a cut-off site that was `UNCONFIRMED`. The command now waits for it too, and for one without a leader.
`SiteChangeProgressTest.newSiteWaitsForASiteThatHasRestarted` covers the choice of the sites.
