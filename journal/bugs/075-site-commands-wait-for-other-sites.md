# 75. Site commands wait for sites that are joining, copying or removed

State: fixed

Found by model testers (sites, and leads from reading). In each case the cluster had done its part, and the command did not see that.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `site takeover` never returned, and `site remove` failed, while the nodes of a site that was never added ran | `SiteConnections.fetchMembers` believed that site's report, in which it is a member | The views of `JOINING` partitions do not count. `site add` still introduces such a site to the new one |
| `site takeover` waited for the whole copy of a site that was being added | That site passes the takeover only at the end of its copy | `TakeoverProgress` ignores partitions that are `JOINING` or `COPYING`. A copying site can now also unregister a removed one |
| `site takeover` of a site that was lost during `site remove` never returned | It waited for a fence in a partition that the site had left | A partition is done if the site is no member of it. If no partition has anything to take over, the command says so |
| Two concurrent `site remove` commands waited for each other | A removed site gets no statuses, so it never learns of the other removal | Partitions and sites that have left are ignored |

## Cost

Each partition in the JSON of the `site` commands has the new member `active_site_ids`.

## Test

`SiteCommandFaultTest.checkTakeoverAndRemoval` for the first case, and `SiteChangeProgressTest` for the others.
