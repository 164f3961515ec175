# Ambiguous import files

## Problem

A TSV file of five rows imported as three, with exit code 0. One value started with a quote (`"Big Al`), a later one ended with one
(`6ft 2"`), and everything between them was one valid quoted cell.

## Options

| Option | Verdict |
| --- | --- |
| No quoting in TSV, as its media type says | Would silently misread Excel's files, and the TSV that `export` has written |
| Refuse every cell that spans lines | Refuses most files with addresses or biographies |
| Refuse a cell whose first and last lines both complete a row | Built, for CSV too. Two stray quotes leave the cell count right only in exactly that case |

A real cell can meet the condition, for example in a file of two columns with a comma in its last line. The error then names
`--quotes enclose`. Files with a `lineal_encoding` column, which every export has, are never questioned.

An import cannot overwrite, so a row that was inserted without its literal quotes would stay wrong after a second run. The first 64 KiB are
therefore checked before any write. A whole first pass was rejected: it doubles the parsing, and cannot work on standard input.
A TSV file in which every literal quote is paired within its cell (`"Ace"`) cannot be told from a quoted one, and needs `--quotes literal`.

## Wrong guesses

- I expected UTF-16 CSV to be refused already. Jackson had detected it, so it stays readable with a byte order mark.
- `CsvParser.configure(TRIM_SPACES)` had no effect on quoted cells after a space; `overrideFormatFeatures` has.
- In a JSON array on one line, "resume after the last finished line" would have skipped rows. It resumes at that line.
