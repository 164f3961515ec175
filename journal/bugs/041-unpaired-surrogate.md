# 41. Text with an unpaired surrogate was stored altered

State: fixed

Found by a model tester of the client. A key that ended in half an emoji overwrote the record whose key ends in `?`.

**Cause.** `String.getBytes` replaces what it cannot encode.

**Fix.** `Utf8.encodeText` refuses it, for keys, names and values, in reads too. `import` had the same check, and now shares it.
Over HTTP, Jackson detected UTF-16 from a body's bytes and altered it; `Json.readObject` now reads only UTF-8, which `HttpConnectionTest.readsABodyOnlyAsUtf8` tests.

**Cost.** One pass over the characters. A program that relied on the replacement gets `IllegalArgumentException`.

**Test.** `ClientOperationsTest.textWithAnUnpairedSurrogateIsRefused` failed before, as did the original case.
