# 171. With two sites, one site's clock jump halved its times to live

State: fixed

Found by a model tester of the operator's tools, from a lead: records with 120 s to live were deleted within 80 s.

**Cause.** The site's two nodes outvoted the other site's leader.

A site now has one vote. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Test.** `ExpiryScenarioTest.stepOfOneOfTwoSitesChangesNoExpiry`. With a vote for every local peer again, it fails with a wrong expiry time.
