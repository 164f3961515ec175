# 172. connect-redis cannot clear or list more than 2,063 sessions

State: fixed

Found by a model tester of the clients.

## How it showed

With 2,500 sessions, `store.clear()` and `store.all()` failed with `ERR command exceeds the limit`, and every session stayed valid.

## Cause

connect-redis names all keys in one `DEL` or `MGET`. The limit on a command's words was sized for the fields of one record.

## Fix

`DEL`, `UNLINK`, `EXISTS` and `MGET` take up to 32,768 keys. The further words are charged to the port's buffers as they arrive.

A limit has to stay. A command has 2 MiB and 2 s, and 32,768 keys are half of the requests that a node's client allows in flight. A larger store gets the same explicit error, and is
cleared with a `DEL` for each page of `SCAN`.

## Cost

None.

## Test

`ConnectionLimitsTest.deletesMoreKeysInOneCommandThanAHashHasWords`.
