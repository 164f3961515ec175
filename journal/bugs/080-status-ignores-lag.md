# 80. `lineal status` prints `Ready` at a lag of 81 s

State: fixed

Found by a model tester (following a lead from reading).

## How it showed

With a slow link and a backlog, the command printed the lag, named no problem, and exited with 0. The alert and the status page both named it.

## Cause

`SiteOverview` looked only for missing nodes, leaders, standbys and links. It also missed the status page's other thresholds: a nearly full queue disk, frequent failovers,
an expiring certificate, and the results of `verify`.

## Fix

`AlertConditions` names all of these, with the thresholds of the alert rules. Neither it nor the page names `LinealCacheTooSmall`, because a node's status lacks the configured cache size.

## Cost

The command exits with 1 in more cases, such as for ten minutes after a partition's fourth failover.

## Test

`AlertConditionsTest`.
