# 197. A site on disk copies from before a `site add` cannot be rebuilt

State: fixed

Found by a model tester of site recovery. The disks of `west` are copied, `north` is added, and `west` takes a write. On the copies, `west` is correctly `LOST`.
With two sites, `site rebuild` then failed with "the cluster has no other site". With three it stayed at `REBUILDING (50%)`. No data was lost, and a repeated `site add` of `north` ended both cases.

**Cause.** The placement is rolled back with the disks, so it lacks `north`, and a node ignores a configured site that its placement lacks.

**Fix.** Before its order, `site rebuild` registers the configured sites that the placement lacks (`SiteRegistrar`), if reachable sites of the same cluster know them as active under the same name.
It also registers a site that was taken over and not removed, because that may rejoin, and a placement accepts IDs only in ascending order. The command and the nodes need the current configuration file.

**Cost.** If the file has a site ID above all those of the placement, the command first connects to every other site, and waits for the connection timeout of a dead one. No format or message changes.

**Tests.** `RebuildAfterAdditionTest` (two sites of real processes) and `SiteRegistrarTest`. The site that was taken over has only the unit test.
