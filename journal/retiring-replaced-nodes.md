# Retiring the nodes of a replaced site

## The problem

A dead site was rebuilt at new addresses, and its old nodes started again. For a minute they acknowledged writes and answered
`LATEST` reads with replaced data. A leader retired only on a status from another site. Connections carry messages one way, and
the other sites sent their statuses to the node IDs' new addresses. The simulator had one address per ID, so it could not show this.

## Options

| Option | Why not, or why |
| --- | --- |
| Refuse the old queue's ID in the link's handshake | Incarnations are per partition, and a rebuild from a kept log has the same queue |
| Answer a stale leader's status | Leaves the round trip between its first lease and the answer, and standbys never ask |
| Serve only while another site answers | Gives up F6: a site that is cut off must go on |
| **Every replica asks, and waits for a bounded time** | Chosen (F10) |

The answer returns on the connection of the request, because the node's ID now names another process. The check compares
incarnations each time and keeps no flag, so a standby that has not yet applied its own site's rebuild serves again once it has.
The leader logs `RETIRED`, which lasts across restarts without any contact.

The wait is 3 s. A site pays it in full only if it starts while it reaches no other site. A pause of 11 s, the least that a rebuild
takes, starts the wait again.

## Two gaps after a pause

- The first version noticed a pause at the next tick, and answered the requests that ran in the 50 ms before it. Each request now compares
  the clock reading of its socket read, which the lease uses too, with the last tick's.
- Any status ended the wait, also one that had been in a socket since before the rebuild. The node then served for the 800 ms until it
  asked again. A request now carries the count of pauses, and only a reply with the current count ends the wait.

## Clients of retired nodes

A retired node keeps its connections, so a client never returned to its seeds.

| Option | Verdict |
| --- | --- |
| The node closes its client connections | `site status` needs them, to report `RETIRED` |
| A flag in the topology | Changes a frame that the client of 0.1.0 reads, and misses a site that is `LOST` |
| Forget all nodes, and start from the seeds | Loses a site that is only restarting, if its seeds are gone |
| **Distrust a view with no readable replica** | Chosen. The client also subscribes to its seeds, and ignores such views once another has one |

A node's name can follow its replacement, and only a new connection resolves it. So the client also reconnects after such a view has
lasted 1 s, or 12 s while requests are in flight. No test moves a name between two live hosts.

## Reused node IDs

A site is taken over and removed, and a new node gets one of its node IDs. A local cluster does that by itself after its last site was removed.
If the old node then started on its old disk, the survivors refused its link, because the ID was of another site. It got no membership, and
served as a cut-off site does: stale `LATEST` reads, and writes that were acknowledged and lost. This was found by reading.

| Option | Verdict |
| --- | --- |
| Store the former IDs in the placement, and refuse them | A site that is added or rebuilt later starts from its configuration, and would accept them in `node add` |
| **Admit the link, with no ID** | Chosen. The answer returns on that connection, and nothing is attributed to the new node. A link that a survivor opens still refuses the old node |

`PeerSessionTest` covers the admission. The whole sequence was not run on a cluster.

## What remains

Old nodes that reach no other site still serve, as any cut-off site does. `RetirementScenarioTest` asserts that too.
