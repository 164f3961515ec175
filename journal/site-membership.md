# Adding and removing sites

## Problem

A site's ID was its index in the configuration. The site count sized every vector in logs, checkpoints and feed positions, and
the list of names was part of the identity of every data directory, queue and peer connection. A sixth site took a restore.

## Options

These were weighed on paper; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| IDs | Never reused; a vector is 0 beyond its length. No vector, record or feed position changed its format | Reuse under a new incarnation, which needs a seal and a version step at every site. The price of the choice is 16 sites per lifetime |
| Joining | The catch-up after an outage, in the phase `COPYING` | A rebuild of a site that never existed. It stops all other copies for hours, restarts at a failover, and raises first versions |
| Leaving | A drain, checkpoints elsewhere, then a phase that the site logs itself. It shares `Member.isActive` with a takeover | A drain and then a takeover. That fences, waits 11 s, raises first versions, and needs the site to be silent and the rest to be a majority, so two sites could not become one |
| A leader's lists of sites | They follow the pending membership | Fixed per epoch, with a handover at each change. Every procedure would have to stop between the change and the handover |
| Addresses | Each site's ZooKeeper gets the new name, and the site then sends its placement as all do | Reloading the file, which makes an edit act by itself |

A peer message is now checked against the 16 possible IDs, not against the receiver's sites. The sender may have logged a site first, and
closing the connection for that would fail forwarded requests.

## What needed care

- **A new site can know what no survivor knows.** Site A admits N, tells it of a move of the insert record, and is destroyed before any other site
  has heard of N. The rebuild cannot seal N, whose statuses would later create a second master of the inserts. Hence A1.
- **A `SITES 2` write that the leaving site confirmed** has one copy after the removal, unless the removal waits for it.
- **The default insert site** was computed from the configuration, which now differs between sites. A new log adopts it with the cluster's ID.

## Wrong guesses

| Guess | Found by |
| --- | --- |
| A `JOINING` site that is not `LOST` is new, so it can leave at once. A wiped site looks the same until it hears a status | 2 of the first 3,000 seeds |
| Undrain needs another site, as drain does. The last site stayed `DRAINING` | 1 of 6,000 |
| A membership with the cluster's ID lists every member. A wiped site heard first from a removed one that still ran, dropped the site that was added later, and served with no records | 1 of 15,000 |
| Checkpoints at the time of the removal are enough. Later sites imported the removed one's mutations by reference, and lost them with the only older site | 1 of 15,000 |
| A log need not wait for a new site's checkpoint. A site that was cut off right after the first start then trimmed without any other | `FullLogScenarioTest` |
| Statuses can go to every origin. A new site thereby admitted another that only its configuration listed | A script |

The rule that a rebuild starts from a site with all of a removed origin's mutations came from reading the fourth of these.

## Unused and missing IDs

| Case | Effect | Change |
| --- | --- | --- |
| An identity's `default_sites` exceeds the remaining sites | Each of its writes was refused after the removal | `site remove` refuses, if its host has the identity file |
| A prefix names a site that has a name but was never admitted | It was logged, and stayed `moving` | The master ignores the order until it has logged the site |
| A mutation names an unused ID as its master | By reading, not tested: requests that need the master are refused as `UNREACHABLE`. No correct peer sends one | None |
| `bench` after a removal | It refused the cluster | The driver converts between IDs and indexes, and so do the measurements of `--fault` |

## Planted bugs

Each ran against 1,000 seeds with `-Dsimulator.siteChangeProbability=1 -Dsimulator.siteLossProbability=0.5`, and against
`SiteChangeScenarioTest`. One failed seed proves nothing, because most of these runs still had the two rare faults above.

| Planted bug | Failed seeds | A script fails |
| --- | --- | --- |
| A new site serves at once | 228 | yes |
| A site leaves without a drain | 157 | yes |
| A wiped site leaves as a new one | 15 | yes |
| Records move to a site that is catching up | 9 | yes |
| A removed site is no origin | 4 | not at the time |
| No order is needed; one site's acknowledgement suffices; a log with no other active site serves | 1 each | yes |
| A removal waits for no checkpoint; not for a rebuild; old disks answer | 1 each | yes |
| A joining site's membership is merged; it keeps what it learned; it imports | 0 | yes |
| T5 counts a new site; T5 counts a leaving one; S4 counts a new one; a rebuild skips a new one | 0 | yes |
| A removal waits only for the leaders' checkpoints; not for confirmed writes | 0 | yes |
| A removed origin is logged by reference; a rebuild starts from any site | 0 | yes |

Random seeds are weak here: most rules need three faults within one short phase. Two further planted bugs changed nothing, because
another check already covered their cases. I deleted those two checks. With the same options, 20,000 seeds then passed: 8,160 added a
site, 992 cancelled an addition, 2,149 removed site 0, and 4,805 removed another.

## Real processes

All on one 8-core VM with up to 8% of its CPU time stolen.

Five sites with 200,000 records, under `bench --rate 3000`, once: `site add` took 23 s including the start of the nodes, and `site remove` of that site 3 s. The
benchmark had no error in 450,000 requests, and `verify` found 12 equal replicas. Three of its 15 windows missed the 5 ms read p99, with 6.0 to 14.5 ms,
while the new nodes, the copy and `verify` shared the cores. Without load, removing site 0 took 4 s, and a copy resumed after its leader was killed.

The cost to requests, with `workloads/two-sites.toml` at 40,000 operations/s, alternating the commits before and after the core's change:

| | Storage cores | Write p99, ms |
| --- | --- | --- |
| Before | 1.09, 1.16, 1.15 | 10.4, 11.8, 11.3 |
| After | 1.14, 1.13, 1.14 | 11.8, 10.4, 10.6 |
