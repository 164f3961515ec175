# 333. A command's failed condition shows a version, but returns no session token

State: fixed

Found by a model tester of the clients. During a cut, `set --if-version 1 --session TOKEN --json` reported version 2. The script had only its old token, with which its next read, at the other site, returned version 1.

**Cause.** The session had recorded the version, but the report of a failure did not print the token.

**Fix.** `condition_failed` has `session`, as HTTP's 412 has `Lineal-Session`.

**Test.** `RecordCommandsTest.failedConditionReturnsATokenWithItsVersion`.
