# 130. The failed keys of a multi-get are outside the buffer limit

State: fixed

A lead from a model tester's reading of the clients.

## How it showed

In a unit test, a request of 400 KB retained 1.8 MB of failures at a port with a limit of 1 MiB. On real processes a tester did not get a crash: 120 connections repeated
such requests during a cut, against a heap of 384 MiB. Requests that one slow key keeps open were not tried.

## Cause

`BatchEndpoints.readRecords` retains each key's text until all keys have a result. A record's text was charged to the port's buffers, and a failure's was not. A failure spells its key with up to six bytes for each.

## Fix

A failure's text is charged too. If it does not fit, the whole request gets 503 `overloaded`.

## Cost

While the port's buffers are full, a large multi-get can fail as a whole instead of key by key. [Bug 307](307-multi-gets-refuse-each-other.md) corrected that for a request that fills them itself.

## Test

`ReplyBudgetTest.chargesTheFailuresOfAMultiGetToTheBudget`.
