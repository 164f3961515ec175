# 61. `import` stripped quotes in TSV, was silent about a row of totals, and counted its own rows as skipped

State: fixed

The journal or the documents described all three, and a model tester of the journal showed them.

## Quotes

The TSV value `"Ace"` was stored as `Ace`, with exit code 0. Databases write TSV without quoting, and spreadsheets with it, and the default assumed the latter.

The default now stops, and asks for `--quotes`, at a sign that quotes are values: they enclose a cell that needs none although the header is not quoted, or the file has both enclosed cells and
quotes inside other cells. The first 64 KiB are checked before any row is written. Stopping at every quote was rejected, because it would refuse Excel's files. So a file whose only quotes
surround values with a comma is still read as Excel means it; nothing in it tells the two apart.

A model tester of this fix showed that a stop after those 64 KiB advised a rerun that skipped the rows already imported without their quotes. The message now names the first such line, and asks for `--overwrite`.

Cost: a TSV file with a plain header and needlessly quoted cells needs `--quotes enclose`.

## Row of totals

A last row `Total,,210` became a record without a word. It may be a record, so it is still imported. A key such as `Total`, `Grand total` or `Sum` now gets a warning with its line. Only English labels are known.

## Counts

After a link had stalled for over 10 s, an import into an empty cluster reported 100 rows as skipped. A row that timed out was sent again, and failed its condition on its own first attempt.

After such a failure the record is now read, and the row counts as imported if it has the row's fields. If it cannot be read, as without the `read` right, a warning names the line.

## Tests

`BulkImporterTest`: `quotesThatMayBeValuesOfTsvStopImportBeforeAnyWrite`, `rowOfTotalsIsImportedWithAWarning`, `rowWhoseReplyWasLostIsSkippedOnlyIfAnotherRecordHasItsKey`.
`lateStopNamesTheFirstRowThatHasLostItsQuotes` fails without the addition to the message.
