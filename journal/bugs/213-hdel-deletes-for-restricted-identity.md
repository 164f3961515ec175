# 213. An identity with excluded fields deleted a record with `HDEL`

State: fixed

Found by a model tester of the clients. It came with the fixes of bugs [28](028-hdel-is-two-writes.md) and [87](087-redis-resend-and-incr-on-hash.md), and no release had it.

**How it showed.** `DEL` was refused, but `HDEL` of the last field deleted the record, unless it had an excluded field. That, and `WRONGTYPE` from `INCR`, revealed whether such a field existed.

**Cause.** `AccessPolicy.checkFields` knew neither the new operation nor the new condition.

**Fix.** It refuses both, on every interface. For such an identity `HDEL` is a plain update. Its `INCR` first reads the visible fields at `LATEST`, and gives `WRONGTYPE` only for those.

**Cost.** Its `HDEL` can leave a record without fields, as in 0.2.0. Its `INCR` takes two round trips, and adds its field to a hash that is created between them.

**Test.** `RedisIdentityTest.identityWithExcludedFieldsNeitherDeletesARecordNorDetectsThem` and `AccessPolicyTest.identityWithExcludedFieldsCannotMakeAWriteDependOnThem`.
