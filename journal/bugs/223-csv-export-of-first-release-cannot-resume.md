# 223. An interrupted CSV export of 0.1.0 could not be resumed

State: fixed

A review of the documents found the conflict: the manual promised that interrupted exports survive an upgrade, and the changelog excepted CSV.

**Cause.** 0.2.0 added the column `lineal_expires_at`, so the checkpoint's header differed, and `--resume` refused it.

**Fix.** `--resume` recognizes the old header of the same fields, and exports all rows again. Continuing without the column would drop expiry times, and adding it to the partial file would need a second file and checkpoint.

**Cost.** The rows that 0.1.0 had written are read again.

**Test.** `BulkExporterTest.resumeCompletesACsvExportWithoutAnExpiryColumn`.

## Two other conflicts of the same review

- The README said that a key is purged after 72 hours, and the manual gave up to 90 and the purge's own time. The promise is a lower bound of 72 hours, and a week for the bytes. The fault check's 2 ms around a restore's time are its own tolerance,
  and the margin is the clocks' difference plus 1 ms. Only the wording changed.
- "Running an import again is harmless" does not hold for a key that was purged since: [bug 228](228-repeated-import-revives-purged-key.md).
