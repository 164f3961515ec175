# Rebuilding a replica on another node

This design was replaced by the one in [placement](placement.md).

## Problem

With two replicas per site, a node that stays down leaves its partitions one failure from an outage.
The starting design had an elected node write a placement to ZooKeeper.

## Options

1. **An elected rebalancer.** One authority, and it could balance by load. It needs an election, a
   stored format, watches, and a way to tell other sites, which cannot read this site's ZooKeeper.
2. **A rule that each node applies to itself.** The log's fence decides who leads (F2), so a wrong
   placement costs memory or time, never an answer. Nodes already announce their replicas for routing.

I built only the second. Each partition ranks the site's nodes, configured replicas first. A node adds a
replica if fewer than the replica count of higher-ranked nodes have been heard from within
`failover.rebuild_delay`. It deletes one when that many higher-ranked replicas are readable and one of
them leads.

## What the rule needed

- An isolated node hears nobody and would volunteer for every partition. It now needs to see a leader.
- A substitute may hold the only current copy when it restarts, so the data directory records its
  partitions and the node starts all of them, configured or not.
- A dead configured replica stays in the list that the core sees. Other sites then need announcements
  from substitutes only, and a healthy cluster sends none across the WAN.
- A corrupt store is deleted only while another replica at the site is readable. Until then the damaged
  files may be the best copy that the site has.

## Evidence and limits

`FailoverTest` stops a node, waits for the substitute, stops the other configured replica, writes from
two sites through the substitute, brings both back and checks every replica. Rebuild time was not
measured. The rule ignores load and free memory, and a node that is up with a failing disk is not
replaced.
