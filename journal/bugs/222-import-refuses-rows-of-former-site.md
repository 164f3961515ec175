# 222. An export from before `site remove` could not be imported whole

State: fixed

A model tester of the clients saw it once: the removed site's rows were invalid, with "site 'sa-east' is unknown", and no option overrode `master_site`.

**Cause.** A removed site has no name any more. A site that was taken over keeps its name, but takes no records.

**Fix.** `import` reads the former sites from the status. Rows that name one get the default home site, as in a restore, with one warning for each name.

**Cost.** Once a site has been removed, a mistyped name gets that warning too, and is no longer an invalid row.

**Test.** `BulkImporterTest.rowsOfAFormerSiteGetTheDefaultSiteAndOneWarning`.
