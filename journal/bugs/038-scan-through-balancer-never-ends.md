# 38. SCAN never ends behind a load balancer

State: fixed

Found by a model tester of the Redis interface.

## How it showed

With pages that alternated between two nodes, a scan had 136 of 230 keys after 5,000 pages.

## Cause

A cursor is a slot and an ID in the table of the port that issued it. For an unknown ID, the scan resumed at the start of the slot. If the slot had more keys than `COUNT`, it never left it.

## Fix

The reply to an unknown cursor has the whole slot, so its cursor is in a later one. Only the keys are retained between the slot's pages.
A cursor cannot hold the position instead: that is a key of up to 1,024 bytes, and clients parse a cursor as a number.

## Cost

Such a reply can exceed `COUNT`, which Redis allows. A slot whose keys alone exceed the port's buffers gets an error.

## Test

`RedisCommandsTest.scanEndsIfNoCursorIsKnown`.
