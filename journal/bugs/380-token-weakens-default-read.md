# 380. A session token weakened a read that named no level

State: fixed

Found by a model tester of the default settings.

**How it showed.** A device read a record, and kept its token. During a cut, another device changed the password at the master site.
86 of 86 reads with the token returned the old password. Without the token, all were refused.

**Cause.** A token that listed the key turned a read without a level into a `MONOTONIC` one. That was documented, and meant to keep a user's reads local.
But a token knows only one device's history, and an application that passed it for safety got less of it.

**Fix.** A token only sets a minimum version. The YCSB binding, which named `MONOTONIC` unasked, now names no level either.
A reply states its level, in two bytes that a read's reply did not use. So the wire protocol keeps its version, and either release's client works with either release's nodes.

**Cost.** A session's read of another site's record takes a round trip, unless it names `MONOTONIC`. The benchmark's session reads already named `ANY`, and are unchanged.
Java clients of 0.2.1 and earlier lower the level themselves, and a node cannot tell that from a named level.

**Test.** `ReadDefaultsTest.siteThatIsCutOffRefusesTheOldPasswordAndServesLocalLevels`, `SessionReadLevelTest`, `HttpReadLevelTest.selectsLevel`. `lineal check` now holds such reads to P6 (`DefaultReadTest`).
