# 274. The configuration accepted an IPv6 host, at which no node can listen

State: fixed

Seen by a model tester of cuts between nodes.

**How it showed.** `host = "::1"` was accepted and got a certificate. The node then exited with "IPv6 protocol family unavailable".

**Cause.** Nodes run with `java.net.preferIPv4Stack`, and the manual says that they use IPv4. The check of a host was that of the Java client, which can use IPv6.

**Fix.** An IPv6 address as `host` or `listen_host` is an error with its file and line. Support for IPv6 would be a new feature, and was not built.

**Cost.** None.

**Test.** A row of `ClusterConfigTest.namesFileLineAndCause`.
