# Exports that lose nothing and run nothing

A review of the defaults found two faults in `export`. Neither choice below involved a measurement.

## Excluded fields

Scans omit an identity's excluded fields, and `export` is a scan. An export by a profile service therefore
looked complete, and a reimport of it had no password hashes. The documentation said so, and a test even
asserted that this export succeeded.

| Option | Verdict |
| --- | --- |
| A warning | Rejected: a script does not read it |
| Ask for the identity's rights once, at the start | Rejected: a change of rights reaches open connections, so a long export could lose fields halfway |
| Refuse only if a record has an excluded field | Rejected: the refusal would reveal that the field exists |
| Each scan page says whether the identity has excluded fields | Chosen. `export` fails on the first such page unless `--partial` is given |

The checkpoint records `--partial`, or another identity could resume the file and take it for complete. A CSV export
is refused too, even if `--fields` names no excluded field, because the client does not learn the names.

## Formulas in CSV

A user who sets their name to `=HYPERLINK(...)` had it run by the spreadsheet of whoever opened the export.

| Option | Verdict |
| --- | --- |
| Quote the cell | Useless: quotes are CSV syntax, and the content is still parsed as a formula |
| Prefix an apostrophe, and strip one at every import | Rejected: it would corrupt `'t Hart` in a file from another program |
| Write the row in base64, as for binary values | Rejected: every row with a phone number becomes unreadable, and base64 can start with `+` |
| Prefix an apostrophe, and mark the row in `lineal_encoding` | Chosen. Only marked rows lose an apostrophe at import |

The same prefix now represents an empty value, which used to turn its row into base64. Property tests check both
directions: no cell starts a formula, and any key and value are restored. No spreadsheet was run.
