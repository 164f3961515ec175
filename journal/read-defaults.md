# The level of a read that names none

## Problem

The default was `MONOTONIC`, which orders reads at one site only. `ReadDefaultsTest` has 50 travelling users at three sites,
60 to 85 ms apart. Each changes a password 20 times, and reads it at once at another site, with no token. Release 0.1.0
returned the old password in 748 (Java), 522 (HTTP) and 436 (Redis) of 1,000 reads. With a default of `LATEST` it is 0 in each.

Two other faults had a related cause, a level that changed without the caller or the operator asking:

- A session's 65th key raised every later read of an unlisted key to `LATEST`, also at `ANY`. An HTTP request without a
  token got a new session, which a multi-get overflowed while it was still starting its reads. With the other site down,
  22,526 of 30,000 reads at `any` failed. Now none does.
- `READONLY` came before `reads_latest` in the choice of a Redis connection's level, and redis-py sends it to every node
  when it balances reads.

## Cost

Median of 200 HTTP reads of one key, with two sites 60 ms apart, on a 32-core machine with a load average of 200. The figures are indicative.

| | No level (`LATEST`) | `monotonic` |
| --- | --- | --- |
| At the master site | 8.8 ms | 2.3 ms |
| At the other site | 72.8 ms | 1.4 ms |

A site that is cut off now refuses default reads of the records that it does not master. Before, it accepted their old passwords.

Reads that name a level should cost what they did. One client kept 256 borrowed reads of 2 KB records in flight at one shard: 40% `ANY`,
40% `MONOTONIC`, and 20% `ANY` in a session. The builds before and after the change ran alternately, at a load average of 160. Each figure is
the median of five rounds of a million reads. The noise exceeds any difference; a slowdown of a few percent would not show.

| For one read | Before, four runs | After, four runs |
| --- | --- | --- |
| CPU of the client's I/O thread, ns | 987, 993, 1,112, 915 | 987, 692, 897, 775 |
| Bytes that it allocates | 271, 284, 283, 283 | 266, 270, 267, 272 |
| CPU of the shard, ns | 1,305, 1,318, 1,441, 1,162 | 1,328, 831, 1,123, 949 |

## Who selects the level

Only the chosen option was built.

| Option | Outcome |
| --- | --- |
| The Welcome frame tells the client its defaults | Rejected. A required level would rest on the client, which the client of 0.1.0 ignores, and a change of an identity would not reach open connections |
| A fourth constant of `ReadLevel` | Rejected. Replicas, budgets and the benchmark switch on that enum, and must never see an unresolved level |
| A mode in the high bits of the level's byte, resolved by the receiving node | Chosen. A named level is encoded as before, so the old client needs no code in the server |

The price is that the client does not know the default. It sends such reads to the leader even where the default is `any`.

The first design applied a required level to every read frame. That would have broken `locate` and `verify`, which read a chosen
standby at `ANY`. They now use a mode that is never raised. It gives away nothing: a scan returns the same copy.

The front ends share one client with a node's rights, so they select the level themselves. Passing it to that client together with the
session would have made a default of `any` look like a named `ANY`, which adds nothing to the token. They therefore apply the token first.

## Tokens

- An `ANY` read does not even raise a version that the token already lists. That would make a later read at another site wait
  for a version that the user never asked for.
- A multi-get of over 64 keys without a token returns an empty one. Listing the first 64 would overflow it at the next write.
- With a token, a multi-get above `ANY` still overflows it, because the session's promise needs that. Its own reads all start
  from one token, so they are not raised.
- `RECORD.GET key ATLEAST v` stays local. It was one of four alternatives in that command, and is a Redis client's only substitute for a token.

## A reply that stopped a replica

`?timeout_ms=1` left less than the client's minimum of 1 ms for the retry, and the exception was thrown on the replica's stack,
where any throwable means a broken invariant. The timeout is now rounded up, and every reply to a read, write, scan or pull
passes through `Replies`, which logs a throwable and loses that one reply.

The search for similar inputs is `ExtremeRequestTest`: well-formed frames with extreme versions, deadlines, feed positions and
repeated write IDs, at two sites. A run of 60,000 stopped no replica. Reading the code found two more faults:

- A deadline 2^63 ns in the past passed validation, and compared as the distant future a moment later.
- If a front end's reply failed or could not be encoded, its connection waited for it until the idle timeout. It now closes.

## Later: a token lowers nothing

Keeping a session's reads local was a wrong guess: a token that listed the key returned a replaced password throughout a cut ([bug 380](bugs/380-token-weakens-default-read.md)).
A token and `ATLEAST` now only set a minimum version.

| How a reply states its level | Outcome |
| --- | --- |
| A new frame type, and a new protocol version | Rejected. A new client could not use the nodes of 0.2.1, and neither could a node's own client during a rolling upgrade |
| The reply's unused affected count, always | Rejected. A node's client names its levels, so replies between nodes would have changed before an upgrade is finalized |
| That count, only if the node selected or raised the level | Chosen. Earlier clients ignore it |
