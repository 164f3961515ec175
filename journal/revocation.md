# Revoking certificates by name and time

**Problem.** A leaked or removed node's certificate had all rights until the CA was replaced and every node restarted ([bug 97](bugs/097-security-limits.md)).

## What the list contains

| Option | Result |
| --- | --- |
| An X.509 CRL | Rejected on paper. Its issuer must sign it, and `certs add-ca` overwrites the previous CA's key while that CA is still trusted |
| Serial numbers | Rejected on paper. A renewal overwrites the node's file, so the serial numbers of its earlier, still valid certificates are lost. Removing a node would miss them |
| A name, and the serial numbers that stay valid | Rejected on paper. Each later renewal would need the list on every host first |
| **A name, and the earliest valid `notBefore`** | Chosen. It covers the certificates that 0.2 issued, under any CA, and a later certificate needs no change of the list |

`notBefore` has a resolution of a second. Certificates are backdated by an hour, so a renewal can start one second after both the previous certificate and the list's time, even within one second or after the
clock has gone back. `RevocationTest` runs 40 random renewals, revocations and CA changes in about a second, and compares every certificate after each.

A renewal does not revoke. Lineal does not distribute files, so a host could get the list before the node had its new certificate.

## Closing connections

The trust manager refuses new handshakes, and a change of the list creates new TLS contexts, so that no session is resumed. Checking each request instead of closing would have cost every request,
and would have needed a hook in five protocols. `RevocationEnforcer` keeps the connections with a peer certificate in a weak map, and sweeps it every second while the list is not empty.

| Connections | How they get there | How they are closed |
| --- | --- | --- |
| Netty channels: native, HTTP, Redis, bookie | The handshake's future | At the first context, because the TLS handler waits for the peer to read |
| A bookie's fence checks, which leave their event loop | The same | `shutdown`, so that the blocking thread closes the descriptor itself |
| Repair, and ZooKeeper's quorum and election | A socket factory that adds a handshake listener | With a linger time of 0, on a virtual thread |
| ZooKeeper's client port | Our authentication provider | `ServerCnxn.close` |
| Our ZooKeeper client | `ObservedClientSocket` reads the private channel. ZooKeeper 3.9.5 takes a client's trust only from a file | As a channel |
| A node's own Java client | The context's engines | Both directions of the engine. No test covers this one alone |

Registering connections in the trust manager would have been one place instead of five. It was rejected because a resumed session never reaches the trust manager.

**A wrong guess.** The first test opened a valid and a revoked connection on all ports at once, and failed on the native and the quorum port. The revoked ones had been closed, but the valid ones too: with the quorum port
in the test, an attempt took 7 s, which exceeds the timeouts of both. The quorum port is now tested by revoking the real leader.

**Not done.** Service clients do not read the list.
