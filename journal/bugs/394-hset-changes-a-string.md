# 394. HSET turned a string into a hash

State: fixed

The manual had described it.

**How it showed.** `SET k v`, `HSET k f 1` succeeded, and `GET k` then failed with `WRONGTYPE`. Redis refuses the `HSET`.

**Fix.** `HSET`, `HMSET`, `HSETNX` and `HINCRBY` have the condition `IF_TYPE_KEPT`, which the master evaluates with the write, as for [`INCR`](087-redis-resend-and-incr-on-hash.md).
An older master would reject it, so it is sent only at the current format level. An identity with excluded fields does not send it: the answer would reveal whether a hidden field exists.

**Test.** `FrontendClusterTest.hashWriteChangesNoString`, and `RedisCompatibilityTest`, which compares with Valkey.
