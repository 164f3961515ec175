# 34. `ifVersion(v).ifPresent()` dropped the version condition

State: fixed

Found by a model tester of the client: a write with a stale version committed.

**Cause.** `Write.withCondition` replaced the earlier condition.

**Fix.** A second condition throws `IllegalArgumentException`, as HTTP refuses two. The protocol has one field, and "at this version, and present" does not fit it. A version may still replace a version, which a retry loop does on purpose.

**Cost.** A program that chained two conditions now fails at once.

**Test.** `ClientOperationsTest.secondConditionIsRefusedUnlessItIsAnotherVersion` failed before, as did the original case.
