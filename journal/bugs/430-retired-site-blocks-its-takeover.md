# 430. A site that a takeover had retired could not be taken over after the cut ended

State: fixed

Found by a model tester, on processes. It came with the fix of [bug 85](085-cut-off-or-destroyed-site.md), and was in no release.

**How it showed.** `site takeover` retired a cut-off site, and the cut ended before the fence. The site answered nothing, and its records were unavailable at every site.
The manual says to repeat the command, but that was refused with `a surviving site still hears from north`, until the operator stopped the site's nodes.

**Cause.** A retired leader keeps sending statuses, and K1 counted every status as a sign that the site may serve.

**Fix.** A site does not count as heard once this log has committed its retirement. That phase is final for an incarnation, and a rebuild has a higher one.

**Cost.** None.

**Test.** `SiteLossLimitsScenarioTest.retiredSiteIsTakenOverWhileItsNodesAreHeard`. The earlier test of this case destroyed the site before it repeated the order.
