# 68. Old nodes of a replaced site serve after a restart

State: fixed

Found by a model tester, from a limit in [the journal](../retiring-replaced-nodes.md#what-remains). Another showed that a retired site's answer counted as a confirmation ([bug 176](176-retired-site-confirms-old-nodes.md)).

## How it showed

`north` lost power and was taken over. It started again while its links were down. After 3 s it was ready, answered `LATEST` with the old password, and acknowledged a write that was lost.

## Cause

`IncarnationGuard` gave up asking after 3 s, so that a site which restarts during a cut stays available. It cannot tell that case from this one.

## Fix

After a start or a long pause, a replica serves only `ANY` reads until it is confirmed (F11). Stopping a site's nodes now makes its takeover safe for good.

| Confirmed by | Why it is enough |
| --- | --- |
| A confirmed replica of its site | The site has not stopped. This keeps rolling restarts and single crashes available during a cut |
| Half of all sites, with its own, and at least one other | A takeover's survivors are a majority, so one of them is among these. A rebuild is logged by all |
| `site confirm --yes` | The operator knows. This is for a lone survivor |

The answers need not come from confirmed sites, or a cluster that restarts whole would never serve. They must come from the log that this site knows: the empty nodes of a destroyed site know nothing.
An unconfirmed leader still answers other sites, so it can be the source of its only peer's rebuild, which then confirms it.

A write gets `NOT_LEADER`, not a final refusal, because it may be the retry of one that the previous leader committed. A read above `ANY` gets `UNREACHABLE` at once.

I did not exempt two sites with one drained and off. That site can return and be the source of this one's rebuild.

## Cost

- A cut-off site no longer writes, or answers `MONOTONIC` reads and feeds, once all replicas of a partition have restarted or paused for 11 s. With `replicas = 1`, that is every restart.
  A forward step of the wall clock by 11 s on all of them counts as a pause.
- A site that restarts whole while one other is down waits 3 s; see [bug 102](102-site-on-earlier-disk-copies.md).
- `peer_message` is 5.

## Tests

`RetirementScenarioTest.isolatedOldNodesServeOnlyAnyReads`, and `ConfirmationScenarioTest`. The random simulation and two tests of `RepairScenarioTest` relied on a cut-off site that restarts whole and serves.
Their operator now confirms it; in the simulation only if no replica is confirmed.
