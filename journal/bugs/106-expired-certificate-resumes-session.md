# 106. An expired node certificate kept its rights through TLS resumption

State: fixed

Found by a model tester of the operator's tools. 660 s after a full handshake, a resumed session of an expired certificate wrote without a token. The documents allowed ten minutes.

**Cause.** The session timeout does not reach BoringSSL's TLS 1.3 tickets, which last for two days, and `NodeTls.isNode` did not look at the dates.

**Fix.** It does now, and the queue's ledger port, which has the same TLS context, asks it too. It costs nothing.

**Test.** `ReloadTest.sessionProvesNoNodeOnceItsCertificateHasExpired`. It fails with the comparison of the dates removed. It passes the time as an argument, and resumes no real session.
