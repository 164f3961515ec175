# Imports by reference or by value

## Problem

Each site applies every other site's mutations through its own log. If the log holds their payloads,
the queues write five times the data: by arithmetic 540 MB/s at peak after compression, and more log
between two checkpoints than the test machine's disk holds.

## Decision

Both are built, and they differ in one condition (`Appender.addImport`). A leader builds each entry
twice: the whole one, which it applies and pushes to its standbys, and the queue's, which omits
imported payloads unless the record moves to this site or the write asked for several sites. Replay
handles a missing payload in the same way in both modes; by value, none is ever missing.

Three alternating runs each, 200,000 records, 1 million operations/s offered for 30 s. This was before
the changes of `cpu-placement.md`, so both were overloaded:

| | By value (`replication.imports = "value"`) | By reference |
| --- | --- | --- |
| Peak disk use | 7.6, 8.7, 9.5 GiB | 4.0, 4.4, 4.3 GiB |
| Queue cores | 4.0, 4.1, 4.1 | 3.6, 3.7, 3.8 |
| Good operations/s | 414,000, 638,000, 753,000 | 677,000, 773,000, 719,000 |

The difference in throughput is within the noise. The disk decided, and by reference was the default of 0.1.0.

## What it costs

If all of a partition's replicas at a site lose their memory, they fetch the imports since their last
checkpoint again, and until then serve only the records that the site masters. While an origin is cut
off, that lasts as long as the cut.

## The default is now by value

"No answer is wrong" was this entry's wrong guess. A site was destroyed while the others lost power. They had applied its writes, but
logged only references to them, so all 30 keys of the test lost acknowledged writes. The window is a checkpoint interval: minutes, where a
user expects the replication lag. The disk that decided was one disk shared by five sites, which no deployment has.

Three alternating runs each at 700,000 operations/s and 500,000 records, on 0.1.0:

| | By value | By reference |
| --- | --- | --- |
| Operations/s per core | 69,600 | 76,100 |
| Disk writes per write | 7.0 KB | 2.1 KB |

A checkpoint at a planned stop would have helped only planned stops. The switch needs no conversion: each entry says which payloads it has, and a
leader that replays references fetches those mutations again and logs them in full. `ImportDurabilityTest` changes it both ways.

## Considered and not built

Blocking replay at a reference until its payload arrives keeps the state a pure function of the log,
and needs no notion of an incomplete replica. But a restarted, cut-off site would then refuse even its
own records, and an origin could never trim what another site's log still refers to.
