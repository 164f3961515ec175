# 59. An empty node with another `restore.generation` led, and issued old versions

State: fixed

A model tester of the leads found it.

## How it showed

In a cluster of generation 1, a node started on an empty disk with the previous cluster's file. When the other node stopped, it led, gave a new key version 1, and accepted `If-Match: "1"`.

## Cause

Peers and data directories compare the generation, but the queue's record of the site lacks it. An empty node needs neither a peer nor old data to lead.

## Fix

The first storage node that joins stores the generation in the site's ZooKeeper, at `/generation`. A node with another value stops before it opens a log. A value of its own leaves the site's record, and its format, as it is.

A site that is upgraded gets the value from the first node that starts. If that very node is empty and has the wrong setting, it is the others that stop.

## Cost

One more value in ZooKeeper. To change the generation of a new site, its queue nodes must be emptied too.

## Test

`SiteGenerationTest`.
