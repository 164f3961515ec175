# 228. A repeated import inserts a key again that was deleted and purged since

State: partly fixed; the rest is a limit

A review of the documents found the conflict: one page called a repeat harmless, and another said that `import` inserts a purged key. With a retention of 15 s, the real command then imported a deleted record again.

**Cause.** An import skips a key that has a tombstone. A purge must leave no trace of the key, so afterwards the cluster cannot tell it from a new one.

**Fix.** The command remembers instead. `ImportReceipt` is a hidden file beside the imported one, for each cluster, with the file's SHA-256 and the time of its first import. Within the retention a repeat runs as before.
Later, a file that was imported whole has nothing to insert, because each key exists or was deleted, so all its rows are skipped. Any other late repeat is refused, and the message names the receipt to delete.

| Rejected | Why |
| --- | --- |
| A hash of each purged key | It shows whether a given user existed, and grows without a bound |
| Refusing a file that is older than the retention | A copy or a pipe hides its age, and the first import of an old file would be refused |
| Skipping every repeat of a complete import | A repeat is how an operator restores rows that a takeover has lost |
| Refusing every late repeat | It would break a deployment that imports the same seed file each time |
| A feed position in the receipt, which tells exactly whether a purge has passed it | It needs the `read` right, and a site that is catching up may not start a feed |

A model tester of that fix forgot `--key-column` in one late repeat. That failed, but had replaced the receipt, and the next run revived the key. The time now stays while the contents do, and nothing is written before the header is accepted.
The tester also showed that `/dev/stdin` failed for an unlinked file, which now just has no receipt; only the tester's script checks that.

**What stays.** Standard input, a file that was changed or copied, and one in a read-only directory have no receipt. A key that was deleted before the first import can be purged before the receipt is old enough.
In each case the cluster gets the same request, in the same state, as for a key that never existed, and must insert that one. Only a trace of the key could separate them, and [erasure](../../docs/erasure.md) forbids that.

**Cost.** The file is read twice, and a receipt is left beside it. The node status has `tombstone_retention_millis`.

**Tests.** `RepeatedImportTest` failed before the fix. `PurgeScenarioTest.repeatedImportRevivesNoPurgedKey`, which sends the request without a receipt, is expected to fail.
