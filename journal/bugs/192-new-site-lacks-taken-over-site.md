# 192. A site that is added after a takeover may never know the lost site

State: fixed

A lead from reading, by a model tester of sites. It was not run on real processes.

**Cause.** A new site takes the names of the sites from its file, and `Placement.addSite` accepts no lower ID later. `site add` checked that it knows all *active* sites.
If the operator had deleted the table of a site that was only taken over, the new site could never send to it, so that site's rebuild would wait for ever.

**Fix.** `site add` refuses a site that lacks a former site for which all others still have a name. The message says to correct the file, or to finish `site remove`.

**Test.** `SiteChangeProgressTest.newSiteMustKnowASiteThatMayRejoin`.
