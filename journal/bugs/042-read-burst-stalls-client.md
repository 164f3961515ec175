# 42. Reads with many field names stalled the client

State: fixed

Found by a model tester of the client. After 60,000 reads of 300 names each, a write with a timeout of 2 s took 49.8 s.

**Cause.** `maxInFlightBytes` did not count the names, so the I/O thread encoded 600 MB into one growing buffer.

**Fix.** `ReadCall` counts them; the parts of a multi-read each count their share. In the original case 53,429 reads are refused at once, and the write succeeds in 1.8 s on a loaded machine.

**Test.** `ClientOperationsTest.fieldNamesCountTowardsTheBytesInFlight` failed before.
