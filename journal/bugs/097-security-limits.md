# 97. Limits of the security model

State: partly fixed

Known from [the entry on security](../security.md).

**Fixed.** `--exclude-fields ","` excluded nothing, because Picocli split it into an empty list. It is now refused, as `--key-prefixes ","` was. `KeyPrefixRightsTest.refusesAListOfNoExcludedFields` tests that.

**Open, with no attempt and no test yet.** ZooKeeper checks no host name. Hot keys show absent keys that other identities asked for.
Anyone can fill a port's connections, and node certificates cannot be revoked; those two need a quota and a revocation list, which are not planned.
