# 101. `site drain` with an outdated file drains another site

State: fixed

Found by a model tester (history check).

## How it showed

The file gave `east` the addresses that `west` now had. `site drain --site east` drained `west` and exited with 0. With `east` then switched off, writes to its records were refused.

## Cause

Only `site add` and `site remove` compared the site that answered with the one that was named. `undrain`, `rebuild`, `takeover`, the `node` commands, `status`, `locate`, `verify`
and every record command had the same gap.

## Fix

`ClusterSelector.connectToSite` makes that comparison, and every command that names a site connects through it. `status` and `locate` report the mismatch as that site's problem.
A command without `--site` still uses whichever site answers at the first table's addresses.

## Cost

None.

## Test

`SiteCommandFaultTest.checkOutdatedFile`.
