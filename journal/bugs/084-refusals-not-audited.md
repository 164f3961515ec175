# 84. Some refused moves, imports and backups were not audited

State: fixed

Found by a model tester of Redis and security: 3 of 3 refused commands left no entry.

**Cause.** The checks of the key and of the `read` and `write` rights threw before the entry was written, and its `allowed` named only the `admin` right.

**Fix.** The entry is written after all checks, with their outcome. Refused bulk writes have a rate limit of their own, since an allowed one hid them for a minute. It costs nothing.

The original case still missed the backup after that: its first request, for the current position, was an ordinary pull. It is now marked as a backup's too.

**Tests.** Three cases of `AccessPolicyTest` failed before. `AccessRightsTest.logsABackupThatIsRefusedAtItsFirstRequest` covers that request.
