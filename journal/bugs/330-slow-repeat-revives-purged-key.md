# 330. A repeated import that outlasts the retention revives a purged key

State: fixed

A model tester of the fix for [bug 228](228-repeated-import-revives-purged-key.md) suspected it from reading. It was then shown with the real command and a retention of 15 s:
a repeat was paused before its last row, that key was deleted and purged, and the repeat inserted it again, with exit code 0.

**Cause.** The command compared the receipt's age with `storage.tombstone_retention` only at its start, but a large file takes hours.

**Fix.** It compares before each write. From then on the rule of a late start applies: the repeat of a complete import counts its remaining rows as skipped, and any other repeat stops.
A file's first import is never stopped, however long it runs. A write that was already sent is not recalled, so the purge must not come within its retries, which last about a minute unless the cluster is overloaded or the command is suspended.

**Cost.** One reading of the clock for each row of a repeat.

**Test.** `RepeatedImportTest` pauses a repeat and an `--overwrite` until the purge.
