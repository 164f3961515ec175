# The run in the target's shape

## Questions

One machine cannot answer these, because its disk and its loopback network are shared by all nodes.

1. At which rate do five sites of eight storage nodes saturate, and on what?
2. At 150,000 writes/s, what do a storage node's and a queue node's power loss cost?
3. Does a site that was cut off for 20 minutes catch up within 300 s?
4. Why did [the first run](first-multihost-run.md) refuse requests without a fault?

A **quarter** of that shape has the same load and data on each node: two storage nodes and three queue nodes a site, a quarter of the partitions, records and rate.
It costs a quarter as much, so it comes first, and answers what it can.
