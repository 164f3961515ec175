# 214. A 431 returned a token that covered only some of the request's

State: fixed

Found by a model tester of the clients, in the fixes of bugs [31](031-login-cookie-goes-backwards.md) and [32](032-refusal-resets-session.md).

**How it showed.** The tokens of 13 overlapping requests exceeded the 16 KiB of headers. The 431 had a token merged from the headers that were read. The caller replaced its list by it, and then read its old password at another site.
In one header, the list got 431 for ever.

**Cause.** A refusal omitted the token only if none had been read.

**Fix.** It omits the token whenever the request's head was not decoded to its end. The manual gives the bound of a list, and how to merge a longer one in parts.

**Cost.** None.

**Test.** `HttpConnectionTest.refusalOfAnIncompleteHeadReturnsNoSessionToken`.
