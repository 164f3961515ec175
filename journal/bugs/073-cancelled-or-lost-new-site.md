# 73. A cancelled addition joins later, and a lost second site cannot be dropped

State: fixed

Found by model testers (sites, and a lead from reading).

## A cancelled addition

A new site could not reach the others, so the operator ran `site remove`, which printed `REMOVED`. When the links worked, the site joined without a name, and every drain and takeover waited for it.
Each leader kept the order of `site add` in memory for good, and `site remove` saw a site that was no member as one that had left.

The order now expires after 5 s; `site add` repeats it anyway. `site remove` of a site that is no member watches for 7 s that it stays so, and otherwise removes it as usual.
A `site add` that is still running fails once the site is unregistered. If the links heal within 5 s after such a concurrent removal, the site can still join.

Two other designs were rejected before they were built. A command that withdraws the order can miss a leader without anyone noticing. A logged `REMOVED` entry for an unknown site
conflicts with the real entry that another site may be logging at that moment, and neither would supersede the other.

Cost: an interrupted `site add` continues by itself only once a member has logged the new site. Test: `SiteChangeScenarioTest.orderToAddASiteExpires`.

## A second site that is lost while it copies

`site remove` asked for a takeover, and the takeover was refused, because one site is no majority of two. The first site kept its log for the second, and then refused writes with `queue_full`.

Simply not counting sites that are being added would be unsafe: they may have begun to serve during a cut, and could then take the others over in turn. So `FenceProposer.isQuorum` only breaks a tie.
It accepts as many survivors as lost sites if all the lost ones are still being added, and the survivors have the lowest site ID. Only one side can have that.

One site that loses two new sites at once still cannot drop them, since those two would be a majority. Test: `SiteChangeScenarioTest.onlySiteTakesOverASiteThatIsLostWhileItCopies`.
