# Private data files

## Problem

A node created its data directory with mode 0700, and relied on that. A mount point exists already, usually with 0755, so
every local user could read the password hashes.

## Options

| Option | Result |
| --- | --- |
| Refuse an open directory | Stops every such installation at its upgrade |
| `chmod` of the directory | Fails for a container's volume that belongs to root, and misses a journal that is a link to another disk |
| A mode at each place that creates a file | ZooKeeper and the JVM create files too |
| `umask 077` in `bin/lineal`, and at each start a `chmod` of what the user owns | Chosen: `PrivateFiles` |

A `chmod` of every file would change the ctime of the queue's marker files, and each queue node would take its disk for a copy
(`queue-old-disks.md`). The markers are empty, so empty files are left alone.

The umask is not set for all commands: `ca.pem`, `cluster.toml` and the metrics file of `verify` are for other users.
