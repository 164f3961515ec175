# 272. `SET NX` reported a key that its identity read as absent

State: fixed

Known from the fix of [bug 213](213-hdel-deletes-for-restricted-identity.md).

**How it showed.** An identity with excluded fields removed the last field of a hash. The key then read as absent, but `SET NX` answered with a null, which means that the key exists.

**Cause.** The record is still present, and that identity may not replace one. The refusal of the master's condition was passed on as it was.

**Fix.** If the record has no visible field, the reply is `NOPERM`. It is the same with and without excluded fields in the record, so it reveals none.

Rejected on paper: adding the string as an update. It would keep the record's old expiry time, and could not set one, so a lock would end at the wrong time.

**Cost.** A failed `SET NX` of such an identity takes a local read, as it does for others.

**Test.** `RedisIdentityTest.setIfAbsentOfAnIdentityWithExcludedFieldsIsRefusedForARecordWithoutVisibleOnes`.
