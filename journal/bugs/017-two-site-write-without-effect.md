# 17. A `SITES 2` write that changed nothing was answered by one site

State: fixed

Found by model testers of sites, histories and the client. A cut-off site commits a `SITES 2` delete, and the client gets an unknown outcome. It repeats the delete
and gets success, because nothing is left to delete. A takeover then undid 3 of 3 such writes. A repeated conditional write got 412 with its own version, which misled in the same way.

**Cause.** `Sequencer.rejectWrite` answered after a local barrier, whatever the site count.

**Fix.** Every answer that reports a version without taking one (unchanged, failed condition, not an integer, overflow, too large) waits until the write's site count has
that version's mutation. If too few sites are reachable, it is refused with `UNREACHABLE`. A version that is already replicated is still reported during a cut, and a key that never existed needs no site.

The answer is fixed at the barrier and then held. Evaluating it again at each status would starve it on a record that keeps changing, whose last mutation is never replicated yet.
Giving such a write a version was rejected: the documents promise an unchanged version for it.

A model tester then showed that Redis's `GETDEL` and `SET NX GET` still answered from a read alone. They now send a write too, as the entry for bug 28 describes.

With imports by reference, the other site has applied the earlier one-site write but not logged its payload. That needs a second fault to lose, and is part of bug 88.

**Cost.** Such a write waits for up to a round trip and a status interval, if its record has just changed. A `LATEST` read still does not tell whether other sites have a write; the documents now say so.

**Tests.** Three cases of `MultiSiteScenarioTest` failed before. The simulator's `ReplyChecker` now checks the rule in every seed that imports by value. Both original cases pass on real processes.
