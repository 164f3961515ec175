# 305. An idle site on disk copies from before a `site add` never reaches the added site

State: fixed

Found by a model tester of site changes, as a gap in [bug 197](197-disk-copies-lack-an-added-site.md). The site had ordered no write since the copies, so it was not `LOST`. It was ready, and refused every request for the added site's records with `unreachable: #2`. Nothing was lost.

**Cause.** Its logs learn the added site from the others, but its placement stays rolled back, and only `site rebuild` registered sites.

**Fix.** A storage node registers the next unused site ID if its logs list that site as active, and its configuration names it. It skips no ID, because a placement accepts them only in ascending order, and the skipped one may be a site that will rejoin.
If a former site precedes the active one, `site rebuild` is still needed, and rebuilds nothing.

**Cost.** None on the request path.

**Test.** `IdleCopiesAfterAdditionTest`. The tester's script failed before the fix, and passes now.
