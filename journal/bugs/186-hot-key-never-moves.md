# 186. A hot key never follows its writer

State: fixed

Found by a model tester (review of fixes). The fix of [103](103-suspect-spreads-altered-record.md) caused it, and no release has it.

**How it showed.** A key with more than 1,000 recent writes stayed at its master through 8,527 consecutive writes from another site.

**Cause.** `Sequencer.orderWrite` runs twice for a move, before and after the record's check. The first run recorded the move, which bars a hot key's next move for 2 s, so the second run wrote without a move.

**Fix.** The move is recorded after the check. It has no cost.

**The same mistake in `HotKeyLimiter`.** While it limited a key, a write that started a check counted twice. A call now remembers that it has been counted.

**Test.** `RecordCheckScenarioTest.hotKeyFollowsItsWriter` and `checkedWriteCountsOnceTowardsTheLimitOfAHotKey`.
