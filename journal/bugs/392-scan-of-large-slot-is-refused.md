# 392. A SCAN of one large slot was refused for ever

State: fixed

Found by a model tester.

**How it showed.** With 1.2 million keys under one hash tag, a `SCAN` whose cursor the node did not know got `TRYAGAIN` on every attempt, at an idle node. Another client's scan of 4,096 pages had evicted the cursor, or another node had issued it.

**Cause.** The reply to an unknown cursor had all keys of its slot ([bug 38](038-scan-through-balancer-never-ends.md)), which exceeded the port's buffers. An `MGET` or `EXISTS` whose records can never fit was also told to try again.

**Fix.**

- Such a reply has the keys of a range of hash buckets, up to an eighth of the buffers. The next cursor names the next bucket, so any node can continue it without a table.
- A scan holds two cursors in the table, however many pages it has read.
- A command whose results exceed the buffers of an idle port gets `ERR`.

Rejected on paper: a cursor with the number of keys before it, which skips keys after a delete; and one with a hash of its last key, which reads the slot from its start for every page of ten keys.

**Cost.** Each such reply reads the whole slot.

**Test.** `RedisCommandsTest.scanWithAnUnknownCursorReturnsALargeSlotInParts`, `evictsACursorForManyScansButNotForManyPagesOfOne` and `ReplyBudgetTest.chargesReadResultsToTheBudget`.
