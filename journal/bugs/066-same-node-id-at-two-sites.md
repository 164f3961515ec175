# 66. Two sites add the same node ID, and a standby follows the other site's leader

State: fixed

Found by a model tester (operations, and leads).

## How it showed

Two sites each added a storage node with ID 4 during a cut. After the heal, the leader of `east` resolved ID 4 to the standby of `west`, which followed it,
took its log position, and was later promoted. Ten of ten acknowledged writes were missing. In a simpler run, the new node refused to restart.

## Cause

`node add` can compare an ID only with the placements that its site has received, but everything else assumed that IDs are unique in the cluster.
`Placement` had one index by ID, which kept either node. The greeting named its target by ID alone, so the wrong node accepted the link.

## Fix

A node is now named by its site and its ID. `Placement` is indexed by both, and the greeting names both. The core still sees one number: `PeerIds` leaves
the IDs of the node's own site as they are, and adds a multiple of 1,000,000 to those of another site. No message of another site can therefore pass for a local one,
and no local message can leave the site. This also replaces the special case for the reused ID of a removed site's node.
A node that its own site lists no longer compares its name and ID with the other sites' nodes at its start.

| Option | Verdict |
| --- | --- |
| Refuse `node add` unless all sites agree | Not built. A site could not replace a dead node during a cut, and clusters that have a duplicate would stay broken |
| Refuse the second placement at the merge | Not built. The sites would stop replicating once such a node leads |

## Cost

`node_message` is 3, and the greeting is longer, so nodes of 0.2.0 and 0.2.1 refuse each other. The configuration file still needs unique IDs.

## Tests

`NodeAddressTest.nodesThatTwoSitesAddedUnderOneIdLeadAndReplicate`, and `PeerSessionTest`.
