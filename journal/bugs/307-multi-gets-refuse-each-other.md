# 307. Large multi-gets were all refused, and none got a record

State: fixed

`LargeRecordLoadTest.survivesHttpMultiReads` failed once in CI: 16 requests for records of 1 MB got 296 KB of replies together. It came with the fix of [bug 130](130-multi-get-failures-are-not-charged.md), and no release had it.

**Cause.** The records took the port's buffers. The other keys then failed, and the text of those failures did not fit either, which refuses the whole request and drops its records. Whether it fitted depended on what the last record had left.
A unit test shows that with a single request, so a client that repeated it would never get a record. The replies of the failed run were not kept, so that this was its cause is an inference.

**Fix.** A request reserves 320 bytes and the key's length for each key before its first read, and returns what a result does not need. If that does not fit, it is refused before it has done any work.

A model tester of that fix still got a whole refusal with long keys that JSON escapes, and `overloaded` for keys beyond the response's limit. Records that were dropped for that limit had stayed charged; they are now released.

**Cost.** A multi-get of 1,000 short keys holds 330 KB of the buffers while it waits.

**Test.** `MultiGetBudgetTest`, which failed before the fix.
