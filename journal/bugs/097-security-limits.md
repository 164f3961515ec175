# 97. Limits of the security model

State: partly fixed

Known from [the entry on security](../security.md).

**Fixed.** `--exclude-fields ","` excluded nothing, because Picocli split it into an empty list. It is now refused, as `--key-prefixes ","` was. `KeyPrefixRightsTest.refusesAListOfNoExcludedFields` tests that, and fails with the fix reverted.

**Fixed: connections without a credential.** They counted towards a port's limit, so they could exclude clients that have one. A full port now closes the oldest of them (`UnauthenticatedConnections`).

| Port | Rule | Test |
| --- | --- | --- |
| Redis | A connection is safe from its first valid `AUTH` | `RedisIdentityTest.connectionWithoutACredentialDoesNotExcludeAnIdentity` |
| HTTP | From its first request with a valid credential. 64 others are kept, or concurrent probes would close each other | `HttpIdentityTest` |
| Native | From its valid Hello. Handshakes no longer count towards the clients' share | `NativeConnectionLimitTest` |
| Repair | From the end of its TLS handshake | `SecuredPortsTest.slowHandshakesDoNotExcludeANodeFromTheRepairPort` |
| Bookie | It has no limit on connections, but now one of 256 handshakes | `SecuredPortsTest.ledgerPortClosesItsOldestHandshakeBeyondTheLimit` |

A flood that is fast enough still closes a client during its handshake. ZooKeeper accepts the connections of its own three ports, which have no limit but that of the file descriptors.
Its one setting, `maxClientCnxns`, was left off: it covers only the client port, and refuses the newest connection, so a stranger who shares a node's address would exclude that node with fewer sockets than now.
`SecuredPortsTest.zooKeeperClosesItsOldestHandshakeBeyondTheLimit` is expected to fail.

**Fixed: ZooKeeper's host check.** ZooKeeper dials its peers by address, so its handshake could not check a name. `ZooKeeperPeer.verifyPeer` now checks the certificate against the member's `host`, before it sends anything.
As on every other port, the accepting side checks only the CA. `ReloadTest.matchesAHostAsHttpsDoes` tests the rule, and `SecuredPortsTest` that a quorum still forms. In `zooKeeperPeerRefusesTheCertificateOfAnotherHost`, a real peer dials a listener that has such a certificate; a real node does not start with one.

**Fixed: absent keys.** Hot keys and slow requests showed a key that another identity had asked for, although it had no record, and so was in no scan. `KeyFilter` now reads each listed key at `ANY`, and shows an absent one only
to an identity with the `admin` right. Sampling only the replies with a record was rejected on paper: it would hide refused requests and a storm of misses from the operator too.
A report for another identity costs up to 200 local reads for each node. `DiagnosisTest.absentKeyIsShownOnlyToAnAdmin` tests it; the other tests of that class now create the keys that they expect.

**Fixed: revocation.** `certs revoke` revokes a node's certificates, and nodes close their connections; see [the entry](../revocation.md). `SecuredPortsTest.refusesANodeCertificateThatWasReplaced`
now runs that command after the renewal, and passes. A renewal alone revokes nothing, because a host may get the list before the new certificate.
