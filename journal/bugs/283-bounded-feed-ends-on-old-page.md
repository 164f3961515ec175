# 283. `BoundedFeed` could name a healthy site as missing

State: fixed

A model tester of the clients suspected it from reading. It was shown in a unit test, not on real processes.

**How it showed.** The feed ended and named a site as missing, although the client's site had all of its writes by then. Nothing was skipped: the position was right.

**Cause.** After the deadline, a `current` page ended its partition. But the feed pulls a page ahead, so for a slow consumer that page can be from before the deadline.

**Fix.** Only a page that was pulled after the deadline ends a partition that way. For an older one, the site is asked what it has.

**Cost.** One more request for each overdue partition.

**Test.** `BoundedFeedTest.pageThatWasCurrentBeforeTheDeadlineMakesNoSiteMissing`.
