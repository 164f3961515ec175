# 420. Long-running commands could not use an IPv6 address

State: fixed

Found by a model tester, with a relay on `[::1]` in front of a node.

**How it showed.** `set --address [::1]:PORT` worked, and `export` at the same address reported that no node answers. So would `import`, `backup`, `restore`, `watch`, `verify`, `bench` and `check`.

**Cause.** Those commands shared their JVM options with the nodes, `java.net.preferIPv4Stack` included. Short commands get none of them.

**Fix.** Only nodes and the WAN proxy get that option. Nodes still listen on IPv4 alone ([bug 274](274-ipv6-host-is-accepted.md)).

**Cost.** None.

**Test.** `JvmOverridesTest.noCommandIsRestrictedToIpv4`.
