# 90. Rebuilds and takeovers that never end

State: open

Forced simulator seeds found these cases ([salvage](../salvage.md#limits)). Two now have a scripted test. No fix was attempted, and none was run on real processes.

| Case | State |
| --- | --- |
| The only older site is destroyed while two are added | Open. `StalledRecoveryScenarioTest.rebuildEndsIfTheOnlyOlderSiteIsLostWhileTwoAreAdded` is expected to fail |
| By reference, a takeover's merge does not salvage | Open. `StalledRecoveryScenarioTest.takeoverEndsIfTheDisksOfAllSurvivorsAreOlderThanAPurge` is expected to fail |
| By reference, a lone site, an old disk that skipped its trimmed log, or an incomplete leader stalls | Open. No test, and not run again |
| Forced seed 8201985 never ends | Not run again |

## Two added sites

One added site hears from no other site until site 0 has been destroyed, and then first from the empty site 0. After 120 s of orders to rebuild, site 0 is still `LOST` and awaits both added sites, which are `COPYING`.
The cause was not traced, so it may differ from the seed's. The script imports by reference; imports by value were not tried.

Five other orders of events recovered: in one both added sites were reachable again right after the destruction, and in four the first added site served by then.

## The takeover

Both survivors restart with empty disks after a purge, and the site that has their imports is lost. The takeover stays in `FENCED`, and the finalizer is not readable, since its cursor is below the purge's end.
A rebuild salvages in that state, but a takeover does not. Without the delete, and so without a purge, the same script ends its takeover.
