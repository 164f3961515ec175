# The first start of a site with many queue nodes

## Problem

When a site with 30 queue nodes was [started all at once](full-size.md#a-new-site-with-30-queue-nodes-did-not-start), four stayed
`INCOMPLETE` for good. A storage node needs only a quorum of the three voters to create the site's record and its membership, and that
membership assigned logs to every configured node. If two nodes of one ensemble had not caught up by then, each saw two empty disks of three
in a site with history. That is a lost majority, which [must not serve](queue-old-disks.md#cases-that-shaped-the-rule).

With one, three or five nodes the voters are the only ensemble, so the record itself proves that a majority has served.

## Options

| Option | Verdict |
| --- | --- |
| Do not count the site's record as history | Not built: it loses data. The one intact node may lack entries that the two lost disks acknowledged, and then nothing else shows that there were any |
| Count only the ledger chains of the ensemble | Not built. A leader stores its first chain without asking a queue node, so the race remains |
| Take a node without a [registered disk](queue-disk-registration.md) for one that never served | Not built. Disks of 0.1.0 have no ID, and a node registers before it serves, so the race remains |
| Assign the first logs to the voters, and let the planner spread them | Not built. Logs move one at a time, and each move pauses its partition |
| Create the site's record only once every queue node is ready | Chosen (Q6) |

The first diagnosis blamed the catch-up rule, but the rule is right and is unchanged. The planner gives a log only to a node that is
ready; the first membership was the one assignment that did not wait for that.

The cost: a storage node must reach every queue node once, at the site's first start, where a majority was enough. Its log names the node that
it waits for. A site that is already stuck stays so, and must be started again from empty directories.

## Evidence

`FirstStartTest` starts two nodes of an ensemble after a client has tried to join. Before the change they were not ready after 60 s.
Its other case loses two disks while the third node lacks the entry, and those nodes still refuse.

Starting 30 queue nodes and two storage nodes at once on one machine of 8 cores did not reproduce the fault: the nodes catch up at about
the same time there. It shows the cost of the wait. Seconds until all nodes served, in alternating runs:

| Before | After |
| --- | --- |
| 45, 45, 43 | 46, 49, 44 |
