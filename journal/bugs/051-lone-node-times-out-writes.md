# 51. A node that started alone failed writes to expired keys for 30 s

State: fixed

Found by a model tester from a lead.

**Cause.** `RecordExpirer` withheld every delete until it had heard a peer, or for 30 s.

A replacement or delete no longer waits. Other requests wait only until the deletion limit has passed the expiry time. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Test.** `ExpiryAfterStartScenarioTest.loneMasterWritesAKeyThatHasJustExpired`.
