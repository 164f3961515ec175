# 83. The `write` right alone changed a cluster that was closed for a restore

State: partly fixed

A model tester of the leads found it.

## Writes of a restore

Between two passes, a service's token changed, deleted and inserted records with the conditions that mark a restore's writes. The restore exited 0, and no audit line named the service.

`AccessPolicy.checkWrite` took those for ordinary conditions. It now requires all three rights and no restriction for them, and logs `operation=RESTORE` once a minute per identity.
A restore needed those rights before, so this costs nothing. `RestoreRightsTest` shows it.
