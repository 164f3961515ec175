# 324. A site on disk copies from when it was the only one serves until another site answers

State: partly fixed; the rest is a limit

A model tester (sites) suspected it, as a limit of the fix of [bug 102](102-site-on-earlier-disk-copies.md). It was then shown on separate processes.

**How it showed.** The disks of the only site were copied. A second site was added, and a password was changed with `SITES 2`. The first site started on the copies while the second was down.
It answered `LATEST` from the old state, and acknowledged a write under the version of that change. Once the second site ran, the first was `LOST`, as designed.
With the second site up from the start, it answered nothing in one run.

**Cause.** A restarted site waits for the sites that its log lists, and these copies list none.

**Fix.** A replica whose log has no voter stays `UNCONFIRMED` until every site that its placement or its configuration lists has answered, unless the log has that site as removed or lost.
That also covers copies from while the second site was `JOINING`, which did not count as a voter either.

This had been rejected, because a file lists a new site before `site add`. But a running node does not need that file, `site add` and `site confirm` both end the wait, and a rolling restart is confirmed within the site.

My first version asked the sites whose nodes the transport knows. It passed in the simulator and could not have worked on a server: the placement is rolled back with the queue's disks, and ignores a site that only the file lists.
So the transport reports the file's sites too (`getListedSites`). The replica cannot ask such a site, and waits until that site dials it or is registered.

**A second case that it fixed.** `FeedScenarioTest.replacedLeaderDoesNotMoveTheWatermarkPastWriteOfItsSuccessor` then failed. Its standby is paused for ten minutes just after the cluster's creation, while its log has the other sites as `JOINING`.
It had no voter, and so confirmed itself although it reached nobody, against F11. The test now gives the operator's confirmation, and its assertions are unchanged.

**Cost.** A cluster's only site that restarts whole between the edit of its file and `site add` needs one of those commands.

**What no fix can remove.** If the configuration file is as old as the copies, the site's inputs equal those of a cluster of one site that has merely restarted. It receives no message in either case.
So whatever refuses here also stops every cluster of one site after a power loss, until an operator confirms it.

**Tests.** `UnconfirmedSiteScenarioTest.OnlyServingSite` and `RolledBackSiteTest.copiesFromBeforeTheFirstAdditionWaitForTheSiteThatTheFileLists` failed before. `copiesFromBeforeTheFirstAdditionServeNoOutdatedRecord`, with the old file, is expected to fail.
