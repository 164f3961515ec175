# 22. Reads that name many fields exhausted the heap

State: fixed

Found by a model tester of the client: 1,214 waiting reads, each with 1,024 names of 256 bytes, ended a node with a 384 MiB heap.

**Cause.** `FieldSelector` keeps the names until the reply, and every budget counted only 512 bytes and the key.

**Fix.** The names of a process's unanswered reads may take an eighth of its heap; further reads get `OVERLOADED`. Lists of up to 256 bytes are not counted, so the usual read touches no shared counter.
Charging the replica's budget instead would have meant passing the size through three wrappers of the responder. The connection's own refusals bypassed the responder, and would have leaked the charge, so they now pass through it.

**Cost.** The reads of a multi-read share their names, but each is charged for them.

**Test.** `RecordRequestsTest.fieldNamesOfWaitingReadsCannotFillTheHeap` failed before. In the original case no node runs out of memory.
