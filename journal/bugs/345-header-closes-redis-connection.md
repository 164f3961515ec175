# 345. At full buffers, input with only a command's header closed a Redis connection

State: fixed

A model tester suspected it from reading the fix of [bug 280](280-full-buffers-close-redis-connection.md). It was shown in a test with sockets, and not on real processes.

**How it showed.** A connection held its 32 KiB, and the port's buffers were full. A read of `*`, `*2\r\n` or `*2\r\n$4` then ended the connection after one `REFUSED`. Some clients resend their whole pipeline after that.

**Cause.** The decoder released input beyond the budget only when it skipped a word. Input that ended before one stayed charged, and `ConnectionGuard` took it for a command that cannot be skipped.

**Fix.** After such a read, the decoder releases the input, and refuses its command if that is known to have arguments.

**Cost.** Up to 12 bytes of a connection's header are not charged.

**Test.** `ConnectionLimitsTest.keepsAConnectionWhoseExcessInputHasOnlyAHeader`.
