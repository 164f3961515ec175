# 313. A log was trimmed before an added site had checkpointed it

State: fixed

Found by simulator seed 1467, which is beyond the thousand that CI runs. It was not shown on separate processes.

**How it showed.** The only other established site was removed just as an added one began to serve. A leader then trimmed entries that no other site had checkpointed. Only its own checkpoint had those writes for certain.

**Cause.** `LogTrimmer` does not wait for a site that is still being added. It took that from its own log, where the new phase was not committed yet, so for a moment the site seemed to be alone.

**Fix.** A site that reports that it serves counts at once.

**Cost.** None but that short wait.

**Test.** `SimulationTest.logIsKeptForAnAddedSiteThatServesBeforeItsPhaseIsCommittedHere` runs that seed, and failed before the fix. A later change of the random draws can take the seed off this path; no script forces it.
