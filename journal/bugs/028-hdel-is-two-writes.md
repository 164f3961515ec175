# 28. HDEL of the last field is two writes

State: fixed

Found by model testers of the Redis interface and of expiry.

## How it showed

A hash that was created just after the `HDEL` of a key's last field inherited the old expiry time, and 5 of 5 were deleted at that time. An `EXPIRE` that raced with the `HDEL`
left a key that did not exist, and on which `SET NX` failed, for 100 of 100 keys. An identity without the `read` right always left such a key.

## Cause

The front end removed the fields, read the record, and deleted it on the condition of its version. Any write in between kept a record without fields, which Redis reads show as absent.

## Fix

A new operation, `UPDATE_OR_DELETE`, removes the fields at the master, and leaves a tombstone in the same version if none remains. That is logged as an ordinary delete, so
replicas, feeds and backups see nothing new. It loads an uncached record instead of its outline, because the result depends on the other fields.

Other interfaces, and 0.2.0, can leave a record without fields. `SET NX` and `SETNX` now replace one, with a version condition. `SET ... GET`, `GETDEL` and `GETEX` test for fields, not for presence.
`DEL`, `EXPIRE`, `SET XX` and the expiry time after `HSET` still treat it as present, which it is for the interface that made it.

In the same code: `GETDEL`, `GETEX` and `SET ... GET` answered from their read if they had nothing to write, even with a default site count above 1. That is bug 17
in the front end, where a model tester showed it too. They now send an empty update on the version that they read, which waits for the sites.

## Cost

Versions of the native protocol and of peer messages are raised. `HDEL` of an uncached record reads it from disk, as it did for its second step. A failed `SET NX` costs a local read.

## Test

`FrontendClusterTest.removalOfTheLastFieldDeletesTheKeyInOneWrite`, `RedisCommandsTest.createsAStringOverARecordWithoutFields` and `IdentityConsistencyTest.defaultSiteCountAppliesToARedisWriteThatOnlyReads`.
