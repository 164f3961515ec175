# 176. A retired site confirms the old nodes of another one

State: fixed

Found by a model tester (history checks).

Two of five sites were suspended and taken over together. One resumed and retired. The other resumed, reached only that one, took its outdated membership as an answer, and served replaced data.

Any site's answer counted. The fix of [bug 68](068-old-nodes-serve-after-a-takeover.md) needs half of all sites, which the sites of one takeover never are. It has no further cost.

The test is `ConfirmationScenarioTest.FiveSites.sitesThatWereTakenOverTogetherDoNotConfirmEachOther`.
