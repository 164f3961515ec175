# 81. A removed identity keeps writing, and keeps getting the topology

State: fixed

Found by model testers of the Redis interface and of the leads.

## How it showed

A service pipelined 126 reads and one write for a remote record, and its identity was removed. It changed the password 18.5 s after the node had begun to refuse its token.
A Java client of a removed identity had its reads refused, but learned of a later leader change.

## Cause

A Redis command took its rights when it entered the queue of its key, and kept them. `ClientConnection.pushTopology` never asked.

## Fix

A command keeps the identity under which it was sent, and takes that identity's current rights, key scope and read level when it starts. A connection gets the topology only while its identity is valid.
An HTTP request was already checked at its start.

## Cost

One more look-up for each Redis command.

## Test

`RedisIdentityTest.removalReachesCommandsThatWaitForTheirKey` and `SecuredPortsTest.removedIdentityGetsNoTopologyOnAnOpenConnection`.
