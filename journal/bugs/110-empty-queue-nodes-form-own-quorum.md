# 110. New queue nodes that are listed first form a quorum of their own

State: fixed

A model tester suspected it from reading. The test below shows the quorum; its consequences were not run.

## How it showed

Three empty nodes were first in a list of six, and the other three were down. The three became ready, with an empty ZooKeeper.

## Cause

Until a membership is stored, the voters follow from the order of the list, and the nodes waited only for those. If the silent nodes
held the site's queue, the new ones never joined it, and a new storage node could have created a second queue on them. Their epoch could also have outranked the
real history in a catch-up.

## Fix

Nodes that know of no queue wait until every listed node has answered. A history with a site is later than one without.

## Cost

None in practice: storage nodes already waited for every queue node of a new site.

## Test

`FirstStartTest.emptyNodesFormNoQuorumWhileAListedNodeIsSilent`.
