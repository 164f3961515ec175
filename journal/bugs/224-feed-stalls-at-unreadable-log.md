# 224. A feed whose origin could not read its log got empty batches for ever

State: fixed

A model tester of the clients suspected it from reading. In the simulator, pulls at the origin and at another site still got empty pages after 35 s. It was not run on real processes.

**Cause.** `MutationFetcher` took every failed read for a passing one. The pull itself succeeded, so the client's limit of two minutes never applied.

**Fix.** Once the reads from one sequence have failed for 30 s, the feed skips, as it does for an origin that is silent for as long.

**Cost.** The consumer loses intermediate versions, with an announcement, although the log may become readable again.

**Test.** `FeedScenarioTest.feedSkipsOnceTheOriginsLogHasBeenUnreadableFor30Seconds`.
