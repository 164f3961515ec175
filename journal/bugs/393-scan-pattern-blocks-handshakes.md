# 393. One client's SCAN pattern stopped all TLS handshakes

State: fixed

Found by a model tester.

**How it showed.** A reader pipelined one `SCAN` for each CPU, with a long character class. `/health/live` took 11 s on a new connection.

**Cause.** The class was parsed again for each byte of each key, and a `*` could backtrack over the whole key. That ran on the common pool, as the handshakes do.

**Fix.** The pattern is compiled once into a bit-parallel automaton, which takes at most 17 steps for a byte of a key. It may have 8 KiB. Scans have a thread of their own, and a connection runs one at a time.

**Cost.** A node matches keys on one core.

**Test.** `GlobPatternTest` and `RedisCommandsTest.refusesAPatternAboveItsLimit`.
