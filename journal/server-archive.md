# A server archive without the test tools

## The problem

The one archive had every command, so each production host had the local cluster's process killers, the WAN proxy, and `StoreEditor`,
which alters a store and writes valid checksums. `lineal server` could not do without them, because its JVM options, its thread pinning
and the admin clients were in `lineal-cluster`. Two thirds of the bytes were RocksDB's 14 native libraries, and RocksDB now only converts
the stores of 0.1.0.

## The modules

| Option | Result |
| --- | --- |
| Leave the tools' jars out of the archive, and keep the modules | Rejected: `server` needs classes of `lineal-cluster`, and nothing would stop a new reference |
| `lineal-cli` has the tools as test dependencies, and a third module assembles both | Rejected: no test would move, but `lineal-cli` would never be tested without the tools |
| A second launcher for the tools | Rejected: every documented command of a checkout would change |
| `lineal-tools` depends on `lineal-cli`, and adds its commands through `ToolProvider` | Chosen. The tests on real clusters moved to `lineal-tools`, so `lineal-cli`'s tests have the server archive's class path |

The admin clients became `lineal-admin`, and the JVM options and the pinning `server.process`. Two operator commands also edit a local cluster:
`node` and `site` with `--directory`. They now ask the provider for a `LocalClusterEditor` before they change anything. `node remove` used to
attach only after the removal, so without the tools it would have failed halfway.

Maven's enforcer fails the build of `lineal-cli` if it depends on `lineal-bench`, `lineal-check` or `lineal-cluster`, directly or not.

## The native libraries

A Linux classifier, as the design review proposed, is not enough: RocksDB has one for x86-64, and the aarch64 library is only in the jar for
all platforms. The build therefore copies the jars of RocksDB, Snappy and LZ4 without the other platforms' files, and leaves out BoringSSL's jars for
macOS and Windows. The musl builds of RocksDB went too (10.6 MB): the archive's other native libraries are built for glibc.

| Archive | Size | Jars |
| --- | --- | --- |
| Before | 109.5 MB | 80 |
| Server | 41.3 MB | 70 |
| Tools | 42.3 MB | 74 |

The tools were only 0.9 MB of that difference. What remains is mostly RocksDB (11 MB), Bouncy Castle (9.5 MB, for `certs`) and Guava (3 MB).
Prometheus's protobuf format (2 MB) is never served, but stays: the text format comes in through it, so excluding it means pinning that version by hand.

## One node status

Eight readers each declared or looked up the members that they used, so a renamed member would have been read as 0 or null. Now
`lineal-status` has one `NodeStatus`, which contains the core's own `ReplicaStatus`. The review proposed `lineal-protocol`, but that would put Jackson
and the core's states into every application's client, and a copy of the records there would need a mapping. `ClusterMonitor` still
passes the documents through untyped, so that it keeps the members of a newer build.

The admin commands are sealed records in `lineal-protocol`, with one parser. Their words on the wire are unchanged.

## Settings and dead code

All 19 settings are still read. These four were candidates for removal:

| Setting | Why it stays |
| --- | --- |
| `replication.imports` | The logs of 0.1.0 hold references, so the code that reads them stays in any case. Writing them [saves disk writes](imports-by-reference.md) |
| `storage.batch_interval` | It is not only for tests: the [dense site](../docs/sizing.md) uses it |
| `redis.reads_latest` | `reads.required_level` applies to all interfaces, so neither mapping the key to it nor dropping it keeps a file's meaning |
| `restore.generation` | It is identity and not tuning, but moving it would break every file that has it, for no gain |

The warm-up stays, because [the ahead-of-time cache did not replace it](warm-up.md#the-ahead-of-time-cache). The two `--add-opens` options went with BookKeeper:
Netty's `PlatformDependent` has the same state without them. A scan of the class files for methods and fields without a reference found none to delete:
the rest are the client's public API, callbacks of libraries, and a few factories for tests.
