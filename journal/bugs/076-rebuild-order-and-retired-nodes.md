# 76. A rebuild drops its order, and waits while retired nodes run

State: fixed

Found by model testers (sites, and a lead from reading).

## The order

With another site cut off, `site rebuild` ended after `--wait` with "the order stays in effect". After the heal the site stayed `LOST`. A leader ignores the order while the rebuild cannot start,
and the command printed that sentence after every timeout. It was equally false for a drain of a partition that had no leader or did not serve.

The command now says it only if every partition has logged the order, and otherwise says to run it again. The site still does not keep an order that it cannot start, and that is deliberate.
A rebuild cannot be undone and retires the old disks, so it should not start unattended hours later, perhaps after those disks were recovered.

Cost: none. Test: `SiteCommandFaultTest`.

## Retired nodes

Empty nodes at new addresses stayed `JOINING` while the site's retired nodes ran, because the other sites kept their connections to the old nodes with the same IDs.
The fix of [bug 71](071-placement-without-an-owner.md) ended that too.
