# 99. Retries in tests hide failures

State: fixed

A review of the tests found three retries that accepted any failure if a later attempt succeeded.

| Test | Now |
| --- | --- |
| `MaintenanceCommandsTest` | Waits until the site's standbys are current, and runs `verify --repair` once |
| `WatchAndBackupTest` | Repeats a command only after the refusal "a site that the request needs is unreachable", which applies nothing. It took `condition_failed` for a success, and no longer does |
| `SiteCommandTest` | Waits until every partition of the restarted site has the expected state, and runs each command once |

## What the retries hid

The first retry's comment named a fault of the command: a node keeps its replica if no standby takes over within 5 s, and `verify --repair` then failed, which left the operator to run it again.
`Repairer` now asks up to four times after that refusal, 3 s apart. The cost is 9 s before a lasting refusal is reported. `RepairerTest` fails without it. The fault did not show on real processes.

The other two tests passed without their retries, at a load average of over 80.
