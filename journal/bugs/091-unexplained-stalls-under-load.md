# 91. Unexplained stalls under load

State: open

Benchmark runs showed these cases. **None has a test, none was run again, and no fix was attempted.** All were seen on real processes under heavy load, and no small reproduction is known.

| Case | Source |
| --- | --- |
| With data beyond memory, a restarted node did not rejoin, and a rebuild did not end; once each | [Restart and rebuild](../restart-and-rebuild.md) |
| One rebuild sent each record twice. `CopySource.PageScan.scanRecords` is suspected: it scans a page again when a sweep finds an unscanned change | A review of earlier runs. By reading, that rescan happens only once a purge round has completed, and then sends again at most one scan of 128 KiB each time. It is needed for correctness (G6), and was left as it is. Whether that run had purged is unknown |
| Collapses with no fault, and imports that stopped | [The store](../log-structured-store.md) |
| 538 failovers in one run at a dense site | [Scale-out](../scale-out.md) |

It is unknown whether the fixes of other bugs removed any of them.
