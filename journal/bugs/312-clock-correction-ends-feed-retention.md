# 312. A correction of clocks that were behind ends the feeds' retention

State: fixed

A model tester suspected it from reading, and I reproduced it in the simulator.

**How it showed.** All clocks were stepped back by a year, 20 writes followed, and the clocks were corrected. The next trim removed those writes, so a feed would have skipped to a snapshot.

**Cause.** An entry's age was measured from its wall clock time.

**Fix.** An entry is also kept while its deletion limit (E6), which does not step back, is within the retention. A limit in the future is ignored, or clocks that were ahead would keep entries until that time.

**Limit.** While the clocks are behind, the limit advances at 0.9 times the real rate, so such an entry loses a tenth of the time for which they had been wrong.

**Cost.** After clocks were ahead, an entry can be kept longer, by as much as its limit was ahead, and for one more retention at most.

**Test.** `WrongClockScenarioTest.feedsKeepTheirRetentionWhenClocksThatWereBehindAreCorrected`, which failed before.
