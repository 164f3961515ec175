# 233. An outdated answer confirms a site that may have been taken over

State: fixed

Two model testers (history checks, and the operator's tools) read these cases in the fix of [bug 68](068-old-nodes-serve-after-a-takeover.md). They were shown in the simulator, not on real processes.

## How it showed

- Of five sites, one restarted and heard one other. That one fell silent for longer than a takeover needs. A third site then answered, and the first served writes.
- Of four sites, one had logged the proposal to take over a second. Both restarted, reached only each other, and served, although the proposer may have logged the fence.

## Cause

`IncarnationGuard` kept each answer for ever, and took any site without a fence as a witness that none exists. The survivors log a proposal before the fence, but learn of the fence only afterwards.

## Fix

An answer counts for 2 s, unless it shows a rollback. It does not count while the answering site knows of a proposal against the asking one, or the reverse.

## Cost

A site that restarts whole while a proposal names it waits until the proposer withdraws that, or for `site confirm`.

## Tests

`UnconfirmedSiteScenarioTest.answerOfASiteThatHasFallenSilentDoesNotCount` and `openProposalOfATakeoverConfirmsNeitherSide`. Both failed before the fix.

## A failed attempt

The first fix let answers age in every phase. A site that was cut off near the end of its rebuild then stayed `UNCONFIRMED`, which `RebuildScenarioTest` showed. Answers now age only in a serving log.
