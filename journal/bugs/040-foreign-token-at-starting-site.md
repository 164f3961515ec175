# 40. A starting site accepted a foreign token

State: fixed

Found by a model tester from a lead. Another cluster's token made a default read local, and it returned an old password.

**Cause.** `Session` checked the token only in its constructor, and skipped that while the client's cluster ID was 0.

**Fix.** Each operation checks it. While the ID is unknown, the operation is refused.

The first fix, in the Java client alone, passed its test but not the original case: 4 reads were still stale, because `RecordService` reads from a local replica without the client. It checks now too.

**Cost.** While no replica of the site has started, a request with a token is refused at once, instead of waiting for its timeout.

**Tests.** `ClientOperationsTest.tokenThatPrecedesTheClusterIdIsUsedOnlyOnceItIsChecked` and `HttpApiTest.refusesATokenThatItCannotCheckYet`, which fails with the check in `RecordService` removed.
