# 227. `restore` closed a cluster that had a drained site

State: fixed

Found by a model tester of the operator's tools. The restore closed the cluster, and then failed at its first record with "a site that the request needs is unreachable", although that site was up.

**Cause.** A drained site takes no records, and nothing checked for one. [Bug 178](178-rebuild-command-in-closed-cluster.md) kept the operator from undraining it afterwards.

**Fix.** The status has `drained_sites`. Each pass checks it first, and waits 5 s for the news of an undrain before it refuses.

**Test.** `RestoreFaultTest.refusesClusterThatAClientWritesToAndLeavesItOpen`.
