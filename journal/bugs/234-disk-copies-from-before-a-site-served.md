# 234. Disk copies from during a rebuild or an addition are not detected

State: fixed

Found by a model tester (site recovery), as another input of [bug 102](102-site-on-earlier-disk-copies.md).

## How it showed

`east`'s disks were copied while it was `REBUILDING`. It finished, took writes, and started on the copies. It repeated the rebuild under the same incarnation, and acknowledged a used version.
A write to a forked record then stopped the replicas of `west`. On copies from during `site add`, it stayed `COPYING` for ever.

## Cause

`Member.isRolledBack` examined only a serving log.

## Fix

A later revision of a log's own membership entry at another site shows a rollback in every phase. The site is then `LOST`, and `site rebuild` starts a new incarnation.

## Cost

None.

## Test

`RolledBackSiteTest.copiesFromBeforeTheSiteServedNeedARebuildToo`. Before the fix, its site was `COPYING`.

That run also showed a race in the existing test. It searched the whole status for `"ready":true`, which a queue node's entry has after the first poll. It now reads the node's own field.
