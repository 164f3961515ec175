# The first run of the multi-host script

## Question

The script, the bulk load in shares, queue groups and the audit by digests have only run as local processes. Do they work together on separate machines, across a power loss and a cut?
A fault in any of them would waste a cluster of the target's shape, so the smallest cluster that has them all comes first.
