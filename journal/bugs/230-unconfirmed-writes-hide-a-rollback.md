# 230. An unconfirmed leader's writes hide a rollback

State: fixed

Found by a model tester (history checks), who tried to break the fix of [bug 102](102-site-on-earlier-disk-copies.md).

## How it showed

`east` started on earlier copies of its disks while its links were down. The copies had 40 sessions that had expired since. After a handover and the end of the cut, `east` was ready,
answered `LATEST` with the old password, and acknowledged a `SITES 2` write under a used version.

## Cause

Another site shows a rollback by a cursor above the log's last sequence. The unconfirmed leader deleted the expired records, and each delete took a sequence. The fix of bug 102 made up for that
by remembering the sequence at the start of the leadership, which the next leader did not know.

## Fix

An unconfirmed leader orders no mutation: no delete of an expired record, no move of its own, and no write that another site forwards. The last case came from reading:
a site that lacks the lost writes too could have hidden them before a third site answered.

## Cost

Expired records stay on the disks of an unconfirmed site, where reads hide them. A site that restarts whole while another is down takes no forwarded request for 3 s.

## Tests

`UnconfirmedSiteScenarioTest.expiredRecordIsDeletedOnlyAfterTheConfirmation` and `forwardedWriteIsOrderedOnlyAfterTheConfirmation`. Both failed before the fix.
