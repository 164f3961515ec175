# 891. The audit log counted the entries of aliases as records

State: fixed

Found by a model tester: an HTTP feed returned 40 events, and the audit log had 118 records for it.

**Cause.** For an identity without restrictions, the client or the front end drops the entries of aliases after `AccessPolicy` has counted them. So `record_count` overstated each export, scan and feed.

**Fix.** The count omits entries. With `--audit-access` each still has a line, because a native client receives it, and it names its record.
A feed of 66 events then had a count of 66. An export of those had 79: by the code, the node also counts the page with which `export` first checks its access.

**Tests.** `AccessPolicyTest.recordCountOmitsTheEntriesOfAliases`.
