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
takes, starts the wait again at the next tick, so requests in the 50 ms before that tick are not covered.

## What remains

Old nodes that reach no other site still serve, as any cut-off site does. `RetirementScenarioTest` asserts that too.
