# 32. A 503, 414 or 431 returns an empty session token

State: fixed

Found by a model tester of the clients.

## How it showed

A caller keeps the most recent token. After each of the three responses it had an empty one, and read its old password at another site.

## Cause

Every response got the token of the request's session. A request whose head was cut short, or that was replaced by an overload refusal, seemed to have none, and so got a new session.

## Fix

A request that could not be received, and of which no token was read, gets no `Lineal-Session` header. The caller keeps the token that it has.

## Cost

A caller must accept an error response without the header, as it already had to for an invalid token.

## Test

`HttpConnectionTest.refusalOfAnIncompleteHeadReturnsNoSessionToken` and `ConnectionLimitsTest.chargesHttpHeadersForTheirObjects`.
