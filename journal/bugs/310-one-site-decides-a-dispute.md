# 310. Two replicas of a lone site replace the healthy third

State: fixed

A model tester (review of fixes) suspected it from reading, and I reproduced it in the simulator. The fix of [103](103-suspect-spreads-altered-record.md) caused it, and no release has it.

**How it showed.** A cluster of one site had three replicas, of which two shared an altered record, as a suspect and its copy do. An increment replaced the healthy replica's record, whether that was the leader or a standby.

**Cause.** `RecordChecker` took any majority of all replicas, whereas `RecordVote` also required two sites. With two or more sites of equal size, every majority spans two.

**Fix.** Both use one rule. At a lone site, a write proceeds with its derivation if one replica agrees with the leader, and is otherwise refused.

**Cost.** A lone site with three or more replicas no longer repairs an altered record by itself. Until `verify --repair` or a replacement, a write that builds on it is refused, or can take 1 s.

**Tests.** `LoneSiteDisputeScenarioTest`; both failed before.
