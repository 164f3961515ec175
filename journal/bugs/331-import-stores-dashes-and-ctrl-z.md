# 331. `import` stores a final Ctrl-Z, and `sqlcmd`'s row of dashes

State: fixed

A model tester of the operator's tools saw both, each with exit code 0. The Ctrl-Z that Windows's `copy` appends became part of the last value, or an invalid row after a line break. The dashes under the header became a record.

**Cause.** Both are valid CSV, and the reader knew neither convention.

**Fix.** `EofMarkerFilter` drops a Ctrl-Z that is the last character of a CSV or TSV file. One in quotes or before a line break stays, so exports are unaffected.
A row directly under a header is invalid if each cell is unquoted dashes, at least as many as its column's name has characters. The other rows are imported.

**Not a bug.** The tester also saw a file imported that was cut within its last cell. It has the same bytes as a whole file without a final line break, which RFC 4180 allows and 0.2.0 imports, so it cannot be refused. A cut between rows is as invisible.

**Tests.** `CsvAmbiguityTest.dropsAFinalCtrlZ` and `rejectsOnlyTheDashesUnderAHeader`. Two further cases there check the files that must read as before.
