# The start time of a command

## Problem

`lineal get` took 1.5 s for a request of a millisecond. It loaded 3,900 classes. By the class log, picocli had built the models of all
commands after 0.8 s; the rest went to TOML, Logback's XML and Netty, at 0.2 to 0.4 s each.

## Options

Wall time of `get --directory` in s, on an 8-core virtual machine (AMD EPYC). Its speed varied, so only a column is comparable.

| Variant | First series | Second, without the script | Final code |
| --- | --- | --- | --- |
| Before | 1.61, 1.74, 1.54 | | 1.09, 1.09, 1.00 |
| A dynamic class-data archive of a real `get` | 1.04, 1.06, 1.16 | | |
| An ahead-of-time cache of a real `get` | 0.87, 0.88, 0.88 | | |
| Only the named subcommand's model; no JFR events in Netty, no Groovy lookup in picocli | | 1.08 to 1.17 | 0.93, 0.94, 0.85 |
| That, and the cache without `AOTClassLinking` | | 0.75 to 0.80 | |
| **That, and the cache** | | 0.60 to 0.67 | 0.51, 0.58, 0.49 |

The last two series alternated. `cluster status` fell from 1.53 to 1.68 s down to 0.96 to 1.03. `--version` stays at 0.5 s, because it builds every model.

I expected the cache alone to be enough. But it does not hold the results of reflection, and the JVM left out picocli's own classes.

## Who writes the cache

| Option | Verdict |
| --- | --- |
| The build | A cache fits one JDK build, and the archive does not include a JDK |
| Beside the jars | An installation is often read-only |
| `-XX:+AutoCreateSharedArchive` | Not run. It writes the slower archive above, which took 2 s at a command's exit |
| Record the user's first command | It took 8.8 s, printed to standard output, and may be a usage error |
| `StartupTraining` in the background, into the user's cache directory | Chosen. It took 12 s, of which 5 wait for a listener that never answers |

The directory's name is a hash of the paths, sizes and times of the jars and the JDK, so an upgrade does not depend on the JVM's own validation.
The file is synced and then renamed. A failed training leaves an empty directory, and is not repeated. By hand, commands also ran as an
unprivileged user with a read-only installation, with a read-only home and with a truncated cache, and root ignored that user's cache.

My first training configuration was invalid, so the command ended before Netty was loaded, and the cache gained much less. The training now fails in that case.

Nodes and the other long commands use the cache only for the short JVM that derives their options; see [the warm-up](warm-up.md#the-ahead-of-time-cache).
