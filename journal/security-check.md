# An independent check of rights, the audit log and encryption

A model tester who wrote none of them listed the promises of [security](../docs/security.md), [the audit log](../docs/audit-log.md), [encryption](../docs/encryption.md),
[aliases](../docs/aliases.md) and [safe retries](../docs/retries.md), and tried them on a secured local cluster: one site, two storage nodes, one queue node, no faults.
No request read, changed or erased a hidden field or a foreign key. The audit log had two faults, [890](bugs/890-master-key-change-not-audited.md) and [891](bugs/891-alias-entries-counted-as-records.md).

## Rights

Seven identities: key prefixes; allowed fields; excluded fields; prefixes with allowed fields and the admin right; only write; only read; no right.
Records had markers in their keys, hidden fields and aliases. Each reply was searched for them, and after each single request an admin read the record again.

| Promise | What was sent | Result |
| --- | --- | --- |
| No hidden field, hidden alias or foreign key is read, changed, erased or given another expiry time | 3,906 HTTP and Redis requests: every record endpoint, with conditions, times to live, aliases and idempotency keys; every Redis command for records; reserved keys and field names | 0 violations |
| The same in Java | 8,988 requests: 11 writes × 11 conditions × 7 combinations of expiry, aliases and idempotency key, where the client accepts them; reads by key, alias and entry | 0 violations; 5,982 refused |
| No reply depends on a hidden field | 1,647 pairs of HTTP and Redis requests, to records that differ only in hidden fields and a hidden alias: a hash, a string and an empty record | Equal but for versions and placement |
| Scans and feeds omit the same, also from positions | HTTP scan, feed and snapshot, `SCAN`, hot keys, slow requests and status for each identity; `export --partial` and `watch` for three | No hidden marker, nor a field that was added later |
| `export`, `backup` and `verify` are refused; `import` adds no hidden alias | Each for three restricted identities | Refused. `verify` still checks the aliases that the identity sees, and then fails |
| An idempotency key belongs to one identity, and a repeat is checked again | One key from five identities; a repeat after `identity remove` | Each got its own result or 403; the repeat got 401 |

These are revealed, and [now documented](../docs/security.md#hidden-fields):

- That an alias within the identity's prefixes is taken by a foreign record. A read by alias hides it, but `locate`, `min_version` or `fields` on the entry's reserved key does not, nor does `alias_taken`.
- That hidden aliases have changed, from `aliases` in a feed's update, and how many there are, from the error for a 17th.

A wrong guess: a native write without an idempotency key chooses its write ID, so it might fetch another identity's keyed result. By the code it cannot: keyed results have a table of their own.

## Audit log

| Promise | Result |
| --- | --- |
| Each denial is logged | The lines and summaries had 1,712 for HTTP and 998 for Redis, exactly as many as were received. For the native protocol they had 6,100: Java's 5,982, and the commands', which were not counted |
| Each failed authentication | Logged for all three interfaces, and for a revoked certificate |
| Scans, exports, feeds, backups, `verify`, moves | Logged with the identity and the interface |
| `--audit-access` | One line for each record of 30 kinds of request, and two for a read by alias. 600 for a pipeline of 600 commands on one key |
| No field, value or token; no forged line | With encryption off, 30 requests whose keys had quotes, line breaks, escapes or invalid UTF-8 gave 30 lines of ASCII, and no field name or value |

## Encryption and revocation

| Promise | Result |
| --- | --- |
| No key, value or alias in a file | `grep` found no marker in the 87 files of the running cluster and a backup, logs and audit logs included. Nor after a rotation, kills and a stop |
| A node without its key exits and changes nothing | A wrong active key, a wrong `decrypt-only` key, no file, an invalid file and a failing script: each exit named its cause, and only the audit log's SHA-256 changed. Empty nodes with a wrong key exited too. With the right key, `verify` passed |
| A revoked node is refused | Its 3 open connections were closed within 2.5 s, and new ones failed on all 10 ports of the other two nodes. It was not ready, and did not start |

## Not tried

Several sites, faults during the requests, `node` and `site` commands, a full restore, the SDKs, frames that the Java client cannot build, quotas, and a full disk under the audit log.
