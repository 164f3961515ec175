# 217. One connection's reads got those of others refused

State: partly fixed

Model testers of the clients saw the first case once, and suspected the second from reading. The refusals were definite, and no answer was wrong.

**How it showed.** Two slow connections that pipelined `GET` of a 1 MB value got 2 of 275 `MGET`s of another client refused. On the native port, once one client's waiting reads had filled the budget for field names
([bug 22](022-field-names-exhaust-heap.md)), every read with over 256 bytes of names was refused.

**Cause.** Both budgets went to whoever came first.

**Fix.** A connection that holds an eighth of a port's buffers gets no result from the last eighth. A native connection may always have 32 KiB of waiting names.

Eight connections could then still fill the buffers together. Now an address whose connections hold an eighth gets no result from the last sixteenth. Clients behind one proxy count as one, so the rule for a connection stays.
For commands with thousands of keys, see [bug 273](273-large-commands-exclude-small-ones.md).

**What remains.** Clients that share an address, as behind a proxy or a NAT, can still get each other's large reads refused with many connections. A quota for each identity would separate some of them; it was not tried. `ReplyBudgetTest.largeReadsOfManyConnectionsLeaveRoomForThoseOfTheSameAddress` is expected to fail.

**Cost.** One connection can use seven eighths of the buffers for results, and one address fifteen sixteenths.

**Test.** `ReplyBudgetTest.largeReadsOfOneConnectionLeaveRoomForThoseOfAnother`, `largeReadsOfManyConnectionsLeaveRoomForThoseOfAnotherAddress` and `RecordRequestsTest.fieldNamesOfOneConnectionGetNoReadOfAnotherRefused`.
