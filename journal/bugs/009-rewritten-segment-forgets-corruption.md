# 9. A node forgets that an entry was corrupt

State: fixed

Found by a model tester (queue).

**How it showed.** One of an entry's two holders was down, and the other had found it corrupt. After the file age and a restart, that node voted
"never stored", and a recovery ended the ledger before an acknowledged password.

**Cause.** The mark was only in `JournalIndex`. The reclaimer recycled the segment, and with it the only evidence on the disk.

**Fix.** A corrupt entry keeps its location, and its segment is not freed until the entry is repaired or trimmed. A start in between finds the
bad batch, and the node counts as `INCOMPLETE`. A corrupt last batch, which looked like a torn write, is told apart by the
[recorded progress](010-rolled-back-journal-votes.md). Each request for a marked entry reads it again, so a transient error no longer costs a copy.

**Rejected.** Storing the marks as journal records. The node would have stayed `ORIGINAL`, but the rewrite would still have deleted bytes that may be
the only copy.

**Cost.** While no peer supplies the entry, its file outlives the file age, and delays the expiry of the other files.

**Tests.** `LedgerStoreTest.keepsTheEvidenceOfACorruptEntryUntilItIsRepaired` and `servesAnEntryAgainAfterATransientReadError`.
