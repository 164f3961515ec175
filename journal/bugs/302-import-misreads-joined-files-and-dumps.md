# 302. `import` silently misread joined files, database dumps and padded keys

State: fixed

Found by a model tester of the operator's tools, with the real command. Each import exited with 0, and a second one could not correct it, because an import only inserts.

| File | What was stored | Cause | Fix |
| --- | --- | --- | --- |
| Two joined parts, with the same columns in different orders | The second part's email as its password hash, and its header as a record | Only an identical header was recognized | `RepeatedHeaders`: one that differs only in case or by a byte order mark is an invalid row. Any other stops the import, because skipping it would still swap the later rows |
| A text dump of PostgreSQL or MySQL | A null reset token as the text `\N`, the same for every user | The marker was unknown | An unquoted `\N` stops the import, before its first row if it is in the first 64 KiB |
| A `lineal_encoding` column with empty cells | `user:1 ` with its space | The column, and not the row's cell, disabled the check. [Bug 142](142-encoding-column-skips-quote-check.md) had the same mistake for quotes | The cell decides |

Decoding a dump's escapes would be a new format, and nothing tells it from a file with Windows paths. So a dump without any null keeps its doubled backslashes; the manual says that they are not escapes.
A row is taken for another header if its key is the key column's name. So is one whose key is another name, if it has the key's name and over half of the others. A table of column names is therefore still imported.

A model tester of the first version found three faults. It missed a header that shared only the key's name. It took an exported record for a header, which a victim of this bug would have. And it refused a valid row that the first 64 KiB had cut before its encoding;
the check of quotes had that mistake before, so the cut line is now left out of both.

**Cost.** A value that really is `\N` needs quotes or an encoding, and a record named like the key column an encoding.

**Test.** `CsvAmbiguityTest`; ten of its first 15 cases failed before the fix, and the others guard against false refusals.
