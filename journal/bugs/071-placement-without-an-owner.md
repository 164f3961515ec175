# 71. Empty nodes, or a wrong clock, make a site unreachable for good

State: fixed

Found by a model tester (sites).

## How it showed

- Empty replacement nodes ran once. The original nodes then returned with their disks, and nobody reached them again.
- Old machines started once with empty disks. After the next reconnection, nobody reached the rebuilt site.
- A site whose clock was a day ahead at its first start could not be rebuilt at new addresses.

## Cause

A placement's first version was the wall clock at the creation of its queue, and the other sites kept the highest version. So the set of nodes that was created last won, whether or not it ever served.

## Fix

A placement names its queue, and versions count from 1 within one queue. Its message also has the sender's rank: retired, empty or active. `RemotePlacements` takes the placement of another
queue if it ranks higher than the stored one's, or if it still arrives after the stored one has been silent for 6 s. No choice is final, so a wrong one ends with the next message of the right nodes.
The placement only routes; the logged membership still decides whose statuses count.

- The message goes to every node of the other sites, not to one in turn, so that all measure the same silence.
- A leader sends it, not the coordinator, which may have no replica and so no rank.
- A link now closes when its node's address changes. It used to stay with whichever process still answered at the old one.
- A lower version of the same queue is taken after the same silence, for a queue that has returned to older disks.

Ordering by incarnation was the alternative. Incarnations are per partition, and empty nodes must be reached before they have one.

## Cost

`placement` is 4 and `node_message` is 3. Empty nodes at new addresses are reached no sooner than 6 s after the old ones fell silent, or after the receiver's start.
They stay in `JOINING` while the site's real nodes run.

## Tests

`NodeAddressTest.siteThatReturnsAfterEmptyReplacementNodesReplicates`, and `RemotePlacementsTest`.
