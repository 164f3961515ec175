# 212. `SET NX` overwrote a key that was live at its master

State: fixed

Found by a model tester of the clients. It came with the fix of [bug 28](028-hdel-is-two-writes.md), and no release had it.

**How it showed.** With one site's clocks 1 s ahead, 10 of 10 locks with a time to live of 1 s were granted twice.

**Cause.** After the master had failed the condition, the front end read the record locally to see whether it had no fields. A local read shows a record that has expired by the local clock as absent, under its stored version.
That was taken for an empty record, and a write on that version succeeded.

**Fix.** Only a record that is present and has no field is replaced on its version. For an absent one, the write is sent again on the condition of absence, so the master decides.

**Cost.** One more round trip in that case.

**Test.** `RedisCommandsTest.createsNoStringOverOneThatHasExpiredOnlyByTheLocalClock`.
