# 218. A client of another cluster could scan, pull and send admin commands

State: fixed

A model tester of the clients suspected it from reading the fix of [bug 39](039-old-client-writes-to-new-cluster.md).

**How it showed.** Only in a test that speaks the wire protocol: a client that named another cluster's ID connected before the node knew its own, and its later scan was answered.

**Cause.** Such a connection is admitted, and only its reads and writes were checked again.

**Fix.** Once the node knows its ID, any frame of such a client but a read closes the connection. Until then an admin command still runs, because the node cannot tell.

**Cost.** None.

**Test.** The end of `StartupTest.clientOfAKnownClusterCannotWriteBeforeTheNodeKnowsItsOwn`.
