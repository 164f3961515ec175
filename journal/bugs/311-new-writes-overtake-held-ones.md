# 311. New forwarded writes overtake held ones

State: fixed

A model tester (review of fixes) suspected it from reading, and I reproduced it in the simulator. A fix of [95](095-overload-and-disk-limits.md) caused it, and no release has it.

**How it showed.** A site forwarded a burst of 400 writes, and then one every 2 ms. Later writes reached the master before those that waited for the window. I saw no write reach its deadline, which needs enough new writes to fill every window.

**Cause.** The reply to a probe opened the window, but the held writes were sent only at the next tick.

**Fix.** That reply now routes the waiting calls at once, oldest first.

**Cost.** While writes are held, the waiting calls are examined up to once more per tick and site.

**Test.** `HeldWriteScenarioTest`, which failed before.
