# 31. The login example undid a change if two requests overlapped

State: fixed

Found by a model tester of the client. A slow request ended after a privacy change, and put its older token back into the cookie. That token listed the account, so the next read at another site was local, and stale.

**Cause.** One cookie, set by every response, and tokens that could not be merged.

**Fix.** `SessionToken.parse` takes a comma-separated list, and so do all interfaces that take a token. The result has each key's highest version, but omits a key that an overflowed token may have evicted.
The example gives each new token a cookie of its own, and expires only the cookies that the request had.

Setting the cookie only when the token changes was rejected: the slow request changes it too if it reads another user. Reading the account at `LATEST` would give up the point of the token.

**Cost.** A browser holds one cookie for each request that overlapped, until its next request.

**Tests.** Three cases `listOfTokens…` of `SessionTokenTest` failed before. The example itself has no test of overlapping requests in CI. In the original case the read is now refused during the cut, instead of stale.
