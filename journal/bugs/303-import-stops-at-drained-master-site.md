# 303. `import` stopped at a row whose master site was drained

State: fixed

Found by a model tester of the operator's tools. After `site drain`, an earlier export stopped at its first row of that site, with "unreachable", although the site was up. After `site remove`, the same file worked.

**Cause.** [Bug 143](143-import-fails-at-drained-site.md) covered only the connected site, and [222](222-import-refuses-rows-of-former-site.md) only former ones. The status did not say which other sites were drained.

**Fix.** It has `drained_sites`, and the import treats those like former sites, also for `--master-site`. A drain that starts during an import still stops it, with the line to resume at.

**Test.** `MigrationTest.overwriteReplacesOnlyRecordsThatNoClientHasWritten`.
