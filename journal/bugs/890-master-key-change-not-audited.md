# 890. A change of a node's master keys was not in its audit log

State: fixed

Found by a model tester: a rotation added no line to any node's audit log, although identities, certificates and revocations do.

**Cause.** Only the `encryption` command recorded the change, on its own host. So an edited `master.keys`, or a key service, could turn encryption off without an audit line.

**Fix.** `NodeEncryption` adds `load_master_keys`, with the fingerprints, at its start and at each change.

**Tests.** `EncryptionAtRestTest` waits for the line that names the new active key.
