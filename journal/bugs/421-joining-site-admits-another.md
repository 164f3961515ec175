# 421. Sites that were added at once waited for each other for ever

State: fixed

Found by the simulator. It was not run on processes, where `site add` sends its order to the site with the lowest ID; a direct `add-site` order to a new site would cause it.

**How it showed.** Two sites served, and three were added. Sites 3 and 4 waited for site 2, which sites 0 and 1 never admitted.

**Cause.** The order to add site 2 had reached site 3 while that was `JOINING`. Site 3 logged site 2 and waited for it, but the other sites merge only a joining site's own entry (A1).
Sites 3 and 4 had meanwhile taken both admissions that two serving sites allow (A3). My first guess, that a new site waits for every lower ID in its file, was wrong: it drops those when it learns the cluster's ID.

**Fix.** A joining site ignores the order.

**Cost.** None.

**Test.** `SiteChangeScenarioTest.joiningSiteAdmitsNoOtherSite`.
