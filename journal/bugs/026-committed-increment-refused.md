# 26. A committed increment was reported as refused

State: fixed

Found by model testers of the client and of histories. Beside large reads, and with no fault, 131 of 795 applied increments got `OVERLOADED`.

**Cause.** `ClientConnection` replaces the replies of waiting reads by refusals when its output is full, and took any reply with fields for a read's. An increment's has the sum. The relay between shards did the same.

**Fix.** Writes have a responder of their own that never refuses, and the relay tests the request's type. The other places that create `OVERLOADED` were read: each refuses before the request runs, or refuses only reads.

**Cost.** None. A write's reply has at most one short field.

**Test.** `NativePortTest.incrementIsAcknowledgedBehindRefusedReads`. Its first version, with 500 KB records, passed on the unfixed code: replies that large are refused at a lower limit,
so the output never reached the one that hit the increment. With 16 KB records it failed. The original case now has 1,679 acknowledged and 1,679 stored.
