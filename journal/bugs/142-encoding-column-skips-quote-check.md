# 142. Stray quotes joined rows silently in a CSV file with a `lineal_encoding` column

State: fixed

A model tester of the clients suspected it from reading, and a unit test then showed it.

## How it showed

Two rows, of which one began a value with a quote and the other ended one with a quote, were imported as one record without a message.

## Cause

`CsvReader` skipped its check of quotes for any file with that column, taking it for an export. The documents also offer the column to other files.

## Fix

Only a file that starts with an export's three columns, in their order and spelling, skips the check.

## Cost

None.

## Test

`BulkImporterTest.strayQuotesStopImportOfAFileWithAnEncodingColumn`.
