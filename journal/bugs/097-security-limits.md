# 97. Limits of the security model

State: partly fixed

Known from [the entry on security](../security.md).

**Fixed.** `--exclude-fields ","` excluded nothing, because Picocli split it into an empty list. It is now refused, as `--key-prefixes ","` was. `KeyPrefixRightsTest.refusesAListOfNoExcludedFields` tests that, and fails with the fix reverted.

**Open, with a test.** Connections without a credential count towards a port's limit, so they can exclude clients that have one. A fix needs a quota, which is not planned.
`RedisIdentityTest.connectionWithoutACredentialDoesNotExcludeAnIdentity` is expected to fail: with a limit of one connection, `AUTH` on a second one gets `REFUSED`.

**Fixed: ZooKeeper's host check.** ZooKeeper dials its peers by address, so its handshake could not check a name. `ZooKeeperPeer.verifyPeer` now checks the certificate against the member's `host`, before it sends anything.
As on every other port, the accepting side checks only the CA. `ReloadTest.matchesAHostAsHttpsDoes` tests the rule, and `SecuredPortsTest` that a quorum still forms. No test makes a real peer present another host's certificate.

**Fixed: absent keys.** Hot keys and slow requests showed a key that another identity had asked for, although it had no record, and so was in no scan. `KeyFilter` now reads each listed key at `ANY`, and shows an absent one only
to an identity with the `admin` right. Sampling only the replies with a record was rejected on paper: it would hide refused requests and a storm of misses from the operator too.
A report for another identity costs up to 200 local reads for each node. `DiagnosisTest.absentKeyIsShownOnlyToAnAdmin` tests it; the other tests of that class now create the keys that they expect.

**Open, with no attempt and no test.** Node certificates cannot be revoked; that needs a revocation list, which is not planned.
