# 79. Prefixes that are not removed, or never move

State: fixed

Found by model testers (sites, and reading the journal). There were three faults.

## `prefix remove` at a site that is cut off

The command said that the prefix was not set and exited with 0. After the heal, every site listed the prefix. `PrefixAdmin` took its own site's table for the truth,
but only the master of the insert record that covers the prefix knows whether it exists.

An absence now counts at once only if the command's site is that master in every partition. Otherwise the site must have reached those masters for 3 s, twice the time
for which a silent site counts as reachable. A link that delays statuses by more than that could still hide a prefix that was set in the last seconds.

Cost: a removal takes 3 s, and waits while such a master is unreachable, even if the prefix was never set. Test: `SiteCommandFaultTest.checkPrefixRemovalDuringCut`.

## A prefix never moved to a distant site

With 1.6 s of delay on the links to the new site, and writes at the old one, `prefix set` never ended. `InsertMover.isCurrent` wanted the target to have reported a sequence that was
at most a second old, which a round trip of over a second makes impossible.

For a prefix, the measured round trip is now added to that second. An insert that is forwarded to the site takes the round trip in any case, so the move adds no more waiting than before.
The default insert record keeps the old rule, because nobody has asked for it to be at a slow site. A site with a backlog beyond its round trip still gets no prefix until
it has caught up, since inserts would time out; the command's message now says so.

Test: `PrefixScenarioTest.prefixMovesToASiteWhoseLinksTakeOverASecond`.

## A closed site kept its prefixes

After a takeover and `site remove`, the site's prefixes stayed, set to `#2`. A taken-over site may rejoin, so its entry never becomes `REMOVED`, which is what `InsertMover` looks for.
`site remove` now removes the prefixes that name the site before the other sites forget it.

Test: `SiteCommandFaultTest.checkTakeoverAndRemoval`.
