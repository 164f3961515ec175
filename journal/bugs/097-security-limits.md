# 97. Limits of the security model

State: partly fixed

Known from [the entry on security](../security.md).

**Fixed.** `--exclude-fields ","` excluded nothing, because Picocli split it into an empty list. It is now refused, as `--key-prefixes ","` was. `KeyPrefixRightsTest.refusesAListOfNoExcludedFields` tests that.

**Open, with a test.** Connections without a credential count towards a port's limit, so they can exclude clients that have one. A fix needs a quota, which is not planned.
`RedisIdentityTest.connectionWithoutACredentialDoesNotExcludeAnIdentity` is expected to fail: with a limit of one connection, `AUTH` on a second one gets `REFUSED`.

**Open, with no attempt and no test.** ZooKeeper's peers check no host name. Hot keys show absent keys that other identities asked for, because a request is sampled before its result is known.
Node certificates cannot be revoked; that needs a revocation list, which is not planned.
