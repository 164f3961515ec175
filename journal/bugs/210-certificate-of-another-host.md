# 210. A node adopted the certificate of another host, and stayed ready after its own had expired

State: fixed

A model tester of the operator's tools suspected both from reading.

**How it showed.** `NodeTls` checked a reloaded certificate only against the CA, so a file that was copied to the wrong node replaced a good one, and every peer and client that checks the host would refuse that node.
Readiness did not depend on the certificate at all, so a balancer would keep a node to which no client could connect.

**Fix.** A node checks that its certificate is valid for its `host`, with the rules of HTTPS (`CertificateHosts`). A running node keeps the previous one, and a starting node exits. A storage node whose certificate has expired is not ready.
Commands that only borrow a node's certificate as a client do not check its host.

**Cost.** None.

**Test.** `ReloadTest.refusesToStartWithOrSwitchToTheCertificateOfAnotherHost` and `matchesAHostAsHttpsDoes`; `SecuredPortsTest.storageNodeIsNotReadyWhileItsCertificateHasExpired`.
