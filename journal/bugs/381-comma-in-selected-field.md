# 381. A selected field whose name has a comma vanished

State: fixed

Found by a model tester who built a login service.

**How it showed.** `GET /v1/records/k?fields=b%2Cc` returned 200 without the field `b,c`. So did `lineal get --fields`. `export --fields` and `identity add --exclude-fields` could not name such a field.

**Cause.** The list was split after percent-decoding.

**Fix.** Splitting before decoding would break every caller whose library encodes the separators, such as Python's `urlencode`. So a list with an encoded comma
selects each field whose name is a run of its parts, and `get` does the same. The commands also accept `\,`.

**Cost.** Such a request reads the whole record, and filters it in the front end. It returns `b` and `c` too, if they exist; `name_encoding=base64` is exact.

**Test.** `HttpReadLevelTest.encodedCommaIsASeparatorOrPartOfAName`, `ReadDefaultsTest.getCommandStatesItsLevelAndSelectsNamesWithCommas`.
