# 99. Retries in tests hide failures

State: open

A review of the tests found these retries. All three remain. Nobody has run the tests without them, so it is unknown whether they hide a bug.

| Test | What it accepts |
| --- | --- |
| `MaintenanceCommandsTest` | Any failure of `verify --repair`, if a later attempt succeeds |
| `WatchAndBackupTest.runUntilSuccess` | Any failure, if a later attempt succeeds. It also takes `condition_failed` for a success |
| `SiteCommandTest.repeatCommand` | Any failed assertion on a result, if a later attempt passes |

Each should retry only the refusals that it names. That was not attempted.
