# 102. A site that starts on earlier copies of its disks forks records

State: fixed

Found by a model tester (history checks).

## How it showed

All disks of `east` were put back to copies from five writes earlier. It became ready, answered `LATEST` with the old password, and acknowledged a `SITES 2` write under a used version.

## Cause

Sites compared incarnations and log IDs, which a copy shares. Nothing compared another site's cursor with the log's own last sequence, and that cursor even confirmed the new write.

## Fix

A leader that sees a higher sequence of its own log, or a later revision of its own member, logs a new log ID and the phase `JOINING` (F12). That is the state of a site with a new queue: it is `LOST`, the others ignore it,
and `site rebuild` repairs it. The others log nothing, so the current disks can still return. A leader that is merely outdated sees the same evidence, but has been fenced and cannot commit.

The check must precede the first write, or new sequences hide the gap. So a membership reply has the cursor, and such a reply confirms nothing ([bug 68](068-old-nodes-serve-after-a-takeover.md)). A restarted site waits 3 s for all sites before
it settles for half of them. [Bug 230](230-unconfirmed-writes-hide-a-rollback.md) has the writes that a leader orders by itself, and [bug 232](232-rolled-back-epoch-stops-replication.md) the epochs.

Going to `EXPORTING` was the alternative. That starts the rebuild without an operator, who may still have the current disks.

## Limits

Only a site that answers can show the gap. It goes unnoticed if no such site has a write that the copies lack, if the operator confirms the site, or in a cluster of one site.

## Cost

A site that restarts whole while another is down waits 3 s from the start of its replicas. `peer_message` is 5.

## Test

`RolledBackSiteTest`.
