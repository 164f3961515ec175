# 170. Entries written under a clock that was ahead stopped the erasure of the log

State: fixed

Found by a model tester of the operator's tools, from a lead. A purged password was still in the queue after 600 s; in the control it was gone after 199 s.

**Cause.** An entry had the leader's wall clock as its time, feeds keep an entry until a day after that, and only a prefix is trimmed.

An entry now has the median of the wall clocks. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost. If the clocks of most sites are ahead, entries still get that time. The slewed expiry clock would cover a jump too, but doubled retried writes (see the design).

So the trimmer now passes such entries. An entry is at least as old as any later one, whatever its time says. If the log's first entry is over a minute in the future, `LogTrimmer` searches for a later one
that has expired, and trims up to it. It appends one barrier, so that an idle log has such an entry. Feeds keep their whole retention, and the rule needs no state, so restarts do not delay it.
Dropping a future entry at once would have cut the retention of all entries before it.

**Cost.** A second binary search at each trim while such an entry is first. Erasure counts from the correction of the clocks, or from the time at which the earlier entries have expired if the log is idle.

**Tests.** `ExpiryScenarioTest.entryHasTheTimeOfTheExpiryClock` and `LogErasureScenarioTest`.
