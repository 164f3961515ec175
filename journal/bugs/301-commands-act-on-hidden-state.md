# 301. `import` and `site confirm` act on a state that hides another

State: fixed

Model testers of the operator's tools suspected both from reading. Neither was run on real processes.

**Cause.** A partition reports one state. `import` read the site's report once, at its start. Without a leader that lists no former sites, so their rows counted as invalid, and `UNCONFIRMED` hides a drain, so rows went to a site that takes none.
`RESTORING` hides `UNCONFIRMED`, so `site confirm` exited with 0 in a closed cluster, and sent nothing.

**Fix.** `import` waits up to 10 s until every partition has a confirmed leader, and otherwise fails before its first row. `site confirm` sends its order in a closed cluster too.

**Test.** `SiteAdminTest`, with scripted statuses.
