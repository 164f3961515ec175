# 143. `import` failed at a drained site

State: fixed

A model tester of the clients found it.

## How it showed

An import whose rows named no site failed with "a site that the request needs is unreachable", which named the connected site.

## Cause

The connected site was the default master, and a drained site takes no records.

## Fix

`import` reads the site's state first. At a drained site, rows without a master leave the choice to the cluster. An import during which a drain starts still stops, and can be resumed.

## Cost

One status request for each import.

## Test

`MigrationTest.overwriteReplacesOnlyRecordsThatNoClientHasWritten`.
