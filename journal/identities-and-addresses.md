# Addresses are hints, identities are checked

## The problem

Release 0.1.0 took whoever accepted a connection for the node that it had dialed. Three reproductions showed it: a queue node
was counted twice, a queue node on another site's disk made a healthy neighbour exit, and a client never followed its seeds'
names. Reading every place that opens a socket found more of the kind:

- Repair took trim points from any node at a member's address.
- ZooKeeper's election attributes a connection to the server ID that was dialed, and its client accepts any ensemble.
- A peer link sent its messages before it read the welcome, so the wrong node had handled them when the link closed.
- The client never compared the node's ID, and checked the cluster's ID only on the connection to shard 0.
- A refused connection to one address of a name counted as the exit of the process.

## Names

One parser (`HostPort`) replaced two: the client's used `java.net.URI`, which has no host for a name with `_`. The JDK's TLS
host check refuses such names too, so a secured configuration refuses them when it is read.

Each attempt takes the name's next address. Trying the next only after a refusal was the alternative, but an address can also
be silent, or be another node's, and only the caller's handshake knows that. The address that passed is tried first by every
link of the process. A lookup that takes over 50 ms, or fails, yields the last known addresses, which is safe only because
identities are checked.

## ZooKeeper

| Connection | Options | Choice |
| --- | --- | --- |
| Client | Read `/site` first; a chroot per incarnation; an authentication packet | The packet. It precedes pipelined requests, needs no round trip, and moves no stored path |
| Election and quorum | SASL with a password per site; own `QuorumAuthServer` and `QuorumAuthLearner` | Our own. SASL needs a JAAS configuration for the whole process, and does not name the node. It costs one small class in ZooKeeper's package |

ZooKeeper also resolves names under the election's lock, and again for every vote, which carries the configuration as text. It
now sees only IP addresses. The first placeholder for a peer that had not been dialed had port 0 twice. No quorum formed,
because ZooKeeper cannot parse a configuration whose two ports are equal.

## Disks

A node records its identity only once the membership exists in ZooKeeper: its files can end in a proposal for `/site` that
lost, and recording that incarnation would shut a healthy node out. An empty node records an incarnation before it copies any
entry, and only when enough peers agree. Ledger IDs repeat between incarnations, so an early copy from one stale peer would stay.

Another node's disk of the same site is refused. Treating it as an old copy was rejected: it lacks what this node acknowledged.
Treating it as empty would turn two swapped disks into a lost majority.

## Limits

- A directory of 0.1.0 names no node. It is checked for cluster and site, and gets its `identity` at its first start.
- A storage node learns its cluster's ID from its replicas. Until then, a cluster with the same name, sites and partition count
  is not told apart from its own.
