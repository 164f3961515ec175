# Conflicting promises

A model reviewer listed every promise of 0.2.0 from the specification and the manual alone, and found 21 conflicts. The rule for each: the specification wins over the manual, a right answer wins over availability, and no promise is weakened in place of a fix.
Where the code was right and two pages only disagreed, the vaguer sentence now says what the exact one always did.

## The manual promised less than the specification

| | Conflict | Outcome |
| --- | --- | --- |
| 1 | A change is never undone, but a takeover or rebuild undoes unsent writes, and a local read without a token can be stale | The default level is `LATEST`, and the specification allows stale reads. The loss is [bug 85](bugs/085-cut-off-or-destroyed-site.md) |
| 2 | A write reaches every replica, and survives any minority of queue nodes | Bugs 1 to 15 fixed the queue. [10](bugs/010-rolled-back-journal-votes.md), [85](bugs/085-cut-off-or-destroyed-site.md) and [86](bugs/086-clones-and-old-copies-of-queue-disks.md) have the rest |
| 3 | A site that was taken over answers `LATEST` behind a cut | [68](bugs/068-old-nodes-serve-after-a-takeover.md) fixed it for nodes that restart or pause, and 85 for a site that the command reaches |
| 4 | A minimum version can return older content under a higher number | Only after writes were lost (85), or a restore discarded them. Refusing such reads for ever would lock those users out, and the content no longer exists |
| 5 | A suspect serves a wrong copy | [103](bugs/103-suspect-spreads-altered-record.md) |
| 6, 7 | Hot keys do not move, and the peak load is not met | Speed, not correctness. Unchanged |

## Two pages disagreed

| | Conflict | Outcome |
| --- | --- | --- |
| 8 | Five queue nodes tolerate two failures, but a log had three copies | Code: [bug 204](bugs/204-minority-of-large-queue-loses-log.md) |
| 9 | A takeover keeps `SITES 2` writes, but not if two sites are lost | A write on two sites cannot outlive both. P26 now has the rule of the page on sites, n − 1. The wait for a drained site was [bug 74](bugs/074-takeover-waits-for-drained-site.md) |
| 10 | Versions never go back, but a purged key reports 0; and first versions are not fixed | Erasure forbids keeping the number. No older content returns, and the next version is higher. All four pages now say so |
| 11 | One content for each version, but a record is absent and then present | The absence is a stale read of the version before an extension. The present record has a later version |
| 12 | A failure causes no wrong answer, against the stated exceptions | Each exception is now a bug in the known issues |
| 13 | Writes apply once on all interfaces, against resends | [Bug 87](bugs/087-redis-resend-and-incr-on-hash.md) |
| 14 | Every `ANY` read is answered, but the check accepts 90%; a cut-off site writes, but its log fills | The check now accepts only timeouts, which a loaded test machine causes. A full log must refuse, because it has the only copy ([bug 92](bugs/092-waits-and-needless-copies.md)) |
| 15 | A drain fails no write, but can fail conditions | A move takes a version, so that mismatch is real, as for any move. A write that names the drained site, or all sites while one is off, asks for what does not exist. M6 and P27 are unchanged |
| 16 | A failover takes a second, or 2.2 s | The goal was always 3 s if ZooKeeper's leader fails too, and the README now says so. The 2 s timeout is only that of a local cluster on a small machine |
| 17 | A purge after 72 or 90 hours; a restore's margin | 72 hours is the least and 90 the most. The 2 ms were the check's allowance on one machine |
| 18 | A repeated import is harmless, but revives purged keys | Code: [bug 228](bugs/228-repeated-import-revives-purged-key.md) |
| 19 | Exports survive an upgrade, except in CSV | Code: [bug 223](bugs/223-csv-export-of-first-release-cannot-resume.md) |
| 20 | Stock clients work unchanged, but some need settings; `TRYAGAIN` or `ERR` beyond the buffers | The settings concern only how soon a client finds a new leader. A value that can never fit gets `ERR`, and one that fits later may be retried |
| 21 | An unknown HTTP parameter is an error, or ignored | It is an error under `/v1/`, where it could weaken a request |
