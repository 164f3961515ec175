# 14. One unreadable sector stops a queue node at every start

State: fixed

The journal of 0.2.0 described it, and a model tester showed it on the real programs.

**How it showed.** With one bad sector in a segment, three starts in a row ended in `InternalError: a fault occurred in an unsafe memory access operation`.

**Cause.** `JournalSegment.scan` mapped the file, so a read error was a signal. The reclaimer used the same scan on a running node, and an unreadable header
threw too.

**Fix.** The scan reads into a buffer, block by block where a large read fails. The node then counts as `INCOMPLETE`, copies from its peers, and
[replaces the file](007-repaired-journal-counts-as-lost.md). A read error is no proof of a loss: until the catch-up ends the stamp and the file stay, and no write goes to or
before an unreadable block. If the error was transient, on any number of nodes, a restart finds every entry.

**A gap in the first fix.** A model tester found that a waiting node still copied from the peers that were up. That write sealed the segment behind the unreadable block, and the next start took the gap for a
corrupt batch. A node with read errors now copies nothing until enough peers are up to finish, and its reclaimer waits too. Only the second half has a test in the project
(`freesNoSegmentWhileAReadErrorAwaitsTheCatchUp`); the first was checked with the tester's reproduction.

**The small files.** An unreadable `stamp`, `identity` or `disks` file still stopped the node at every start, as a model tester showed with a bad sector in each. The node now counts as `COPIED`, and replaces the file.
Treating the error like a failed checksum would have been shorter, but that overwrites the file at once: one transient error would then make the node wait for all its peers for good. So it stores
nothing, and refuses registrations of disks, until enough peers are up to finish. Wrong permissions still stop the node.

**Cost.** 32 MiB of native memory during a scan. A node that has to wait for its peers does not read the sector again until it is restarted.

**Tests.** `LedgerStoreTest.startsWithAnUnreadableBlockAndReplacesItsFile` and `losesNothingToATransientReadErrorAtItsStart`, each for the header, a middle batch and the last one.
`DiskFaultTest.replacesAnUnreadableFileOnlyOnceItCanCatchUp`, for each small file.
The tests of `LedgerStoreTest` all fail if a read error throws. Without the rules for transient errors, five of their seven cases fail.
