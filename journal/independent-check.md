# An independent check of 0.3.0

A model tester who wrote none of the code tried to make it lose a confirmed write or answer wrongly. Unless a row says otherwise, the runs used real processes on 8 CPUs of a busy machine, so they judge no latency limit.
They ran on several commits before the release, and none on the released one. The scripts are not in the repository.

## Found

| Finding | State |
| --- | --- |
| A cut that ended between a takeover's retirement and its fence left the site's records unavailable | [Bug 430](bugs/430-retired-site-blocks-its-takeover.md), fixed and rerun |
| The resend of a `DELETE` of an absent key undid a later write, despite its ID | [Bug 431](bugs/431-resend-of-write-without-effect.md), fixed and rerun |
| Backups had the new format before `upgrade finalize`, which would have broken a rollback (from reading) | Fixed in 4919c7a6 |
| After `upgrade finalize`, 0.2.1's `restore` ends with a stack trace on a chain with an update of an expiring record. From reading, its `ChangeEvent.applyTo` builds a malformed record | Open. The changelog says to upgrade both first |

## Ran without a wrong answer

| Target | Method | Result |
| --- | --- | --- |
| The fence check | Freeze a leader and both its clocks, hold the queue nodes' replies, fail over, write, release. Also with the fence on only two queue nodes, with one restarted, wiped or catching up, and with all restarted | None of 348 late reads and conditions was stale. With a planted reuse of a round, 16 of 24 were |
| Reads during disk stalls | All queue disks of a site stall for 1 s of every 2, for 30 s | No error in about 12,250 reads and failed conditions. The slowest took 124 ms, against 110 ms without stalls. Writes took up to 1,062 ms |
| Histories under faults | An outside checker, which judged a session's default reads as `LATEST`. One run had a takeover, and one a tombstone retention of 15 s | No violation in 3 runs, with 362,912 calls and 62 faults |
| Upgrade and formats | 2,400 records of up to 300 fields against a model, with a small cache: upgrade from 0.2.1, kills, rollback, mixed builds, finalize | No wrong answer in 764,159 operations |
| Damaged files | The same load, with 282 damaged sectors in store and queue segments | No wrong answer in 969,640 operations, and `verify` passed |
| Redis pipelines | Against a sequential model, with moves, kills and freezes | No wrong reply in about 500,000. A write behind a refused one was sometimes `UNKNOWN`, where `REFUSED` would be exact |
| Write IDs | One increment sent at once to 4 nodes of 2 sites, during moves | Applied once in each of 60 rounds |
| Membership | A lone site restarts before and during `site add`, and after `site remove` | It served again |
| Simulator | 1,500 new seeds with remote reads, purges, takeovers and expiry | None failed |
| The tests of bugs 85, 204, 321 and 420 | Each fix was removed | Each test failed. None covers the call of `checkNewSite` in `QueueClient` |

**Earlier testers' reproductions.** Of 133 scripts, 126 passed, and none showed its bug. Some needed `--site-is-stopped`, a read level, the new error name, or writes where they had relied on slow reads.
Seven did not reach their case: four fail in their set-up on 0.2.1 too, two need reads to append log entries, and one needs a faster machine. Two more, which need much memory or CPU, were not run.

## Changed tests

Every changed or deleted test up to e17bd468 was read. Three had lost coverage without a replacement:

- The test of bug 347 was deleted while the bug was open. The bug is now fixed, with a new test.
- The test of bug 217 covered only a client at another address. The bug is now marked partly fixed, with an expected failure for the rest.
- `OverloadScenarioTest` runs only at the previous format level. `BatchedReadOverloadScenarioTest` now overloads a master at the current one.
  It showed that a sudden burst of remote reads is forwarded, and partly refused, until a first batch is confirmed (R8).

The upgrade check's exception for [bug 350](bugs/350-condition-after-move-and-handover.md) is wider than the bug: it excepts every unknown outcome of "if absent" or "if present" at a site with a node of 0.2.1, whether or not the record moved. It concerns only availability.

## Not run on processes

A fence check while a queue node is drained, a `LATEST` read after a write of unknown outcome as a case of its own, and a frozen master behind a batch of remote reads (R7). These have only a reading of the code and the random runs above.
