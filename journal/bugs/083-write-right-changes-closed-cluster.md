# 83. The `write` right alone changed a cluster that was closed for a restore

State: fixed

A model tester of the leads found it.

## Writes of a restore

Between two passes, a service's token changed, deleted and inserted records with the conditions that mark a restore's writes. The restore exited 0, and no audit line named the service.

`AccessPolicy.checkWrite` took those for ordinary conditions. It now requires all three rights and no restriction for them, and logs `operation=RESTORE` once a minute per identity.
A restore needed those rights before, so this costs nothing. `RestoreRightsTest` shows it.

## An expiry time that protects an excluded field

An identity with excluded fields removed a reset token's expiry time with `PERSIST` or `ttl_seconds=never`, although an extension was refused. `AccessPolicy.checkFields` tested only for a new time.
It now refuses the removal too. `AccessPolicyTest.identityWithExcludedFieldsCannotRemoveAnExpiryTime` failed before.
