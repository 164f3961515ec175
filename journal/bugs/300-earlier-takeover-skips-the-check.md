# 300. A takeover that also names an earlier lost site skips its check

State: fixed

A model tester of the operator's tools suspected it from reading. On four sites, of which one was taken over, `site takeover` then named that one and a second. One partition refused, because its survivors were drained, and the command
ended with "only some partitions are taken over".

**Cause.** The command asks every partition first ([bug 69](069-second-rebuild-and-refused-takeover.md)), unless the takeover has started. The old fence of the first site counted as that start.

**Fix.** It has started only once every named site has a fence somewhere. It costs nothing.

**Test.** `RefusedTakeoverTest.siteThatWasTakenOverEarlierDoesNotSkipTheCheck` failed before the fix.
