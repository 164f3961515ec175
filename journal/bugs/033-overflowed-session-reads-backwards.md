# 33. An overflowed session with concurrent calls read backwards

State: fixed

Found by a model tester of the client; it showed in 1 of 12 rounds here.

**Cause.** `Session.observeVersion` leaves a result unlisted if a key was evicted since its call began, and relies on unlisted keys being read at `LATEST`. A slower call that began after the eviction then listed a lower version of that key.

**Fix.** Leaving a result unlisted counts as an eviction, so no call that was running lists its key.

**Cost.** An overflowed session whose calls always overlap lists no new key, and reads those at `LATEST`.

**Test.** `SessionReadLevelTest.slowWriteDoesNotListAVersionBelowOneThatWasLeftUnlisted` forces the order, and failed before.
