# Malformed messages between storage nodes

## Problem

A message was decoded on the replica's stack, where any throwable means a broken invariant. An empty message stopped the replica, and
so did an unknown version or type, a length of 2 GiB, and a site number out of range (`MalformedMessageTest`). By reading, a streamed
mutation or a forwarded write with malformed fields was worse: nothing checked it before it was logged.

## Options

| Option | Verdict |
| --- | --- |
| Catch exceptions around the handler | The handler may have changed half of its state. Nested encodings fail later, in another task |
| Decode on the connection's stack | Covers truncation, but no index and no nested encoding |
| **Decode there, and check all that does not depend on the replica's state** | Chosen: `MessageValidator` (N6) |

The check reads each change's header and field directory, but no value. Its cost was not measured. The simulator passes its nodes'
messages through it, so a rule that refuses a valid message fails the simulations.

Node messages, greetings, client frames and the queue's messages were already decoded on their connections' stacks.

## Limits

A well-formed message that contradicts the replica's state, such as a gap in a record's versions, still stops it (X5): the replica
cannot tell which side is wrong. The slots of the keys inside a batch are not checked, which would hash each key once more.
Nor is a copy's file position, which only the store can interpret.
