# 25. A paused node applies writes whose clients have left

State: partly fixed

The journal had described it, and a model tester showed it on real processes.

## How it showed

A storage node was stopped for 15 s. Clients sent it passwords over HTTP and Redis, timed out, closed their connections, and set newer passwords
through the other node. When the first node resumed, it read the old requests and applied them. 16 of 16 newer passwords were undone.

## Cause

A write's 2 s began when the node passed it to its client. The time in the accept queue and the socket's buffer did not count.

## Fix

The timeout counts from a lower bound on the request's arrival at the host.

- `PollClock` is a 10 ms task on each event loop. The loop polls its sockets between any two runs, so input that is read now arrived after the run before the last.
  The clock stands still while the process or only that loop does. It uses the `DeadlineClock`, so a suspended machine counts too.
- That is false for a socket that was not emptied. `ArrivalTracker` keeps the older bound while reading is suspended, while a connection moves to
  another thread, and while Netty ends read loops at its limit of 16 messages. On a server socket the messages are connections, and each inherits the bound.
- After a pause of over 1 s, the clock stands for 150 ms more. A sender still has what did not fit into the receive buffer, and delivers it at once.
- A request is charged for the longest wait of any of its bytes, and not for the time that its client took to send them. A slow upload still works.
- The write passes its deadline to the node's client as a time (`Write.withDeadline`). A remaining duration would start anew after a pause between its computation and the call.
- An expired Redis write gets `REFUSED`, and never `MOVED` or `TRYAGAIN`. A stock client would repeat those at the new leader, after its own later writes
  ([bug 29](029-redis-retry-overwrites-later-write.md)).

The native port does not have the bug. Its client sends an absolute deadline on the server's clock (`ServerClock`), which the existing check of T2 tests with a delaying relay.

The first version passed the original case and its unit tests, and failed with 300 connections in the accept queue: 272 of their writes were applied. It took a pass of fewer
than 16 accepts for an empty queue. That holds for NIO, which the tests used, but Netty's epoll transport ends a pass after one. The server socket's allocator now continues until none is left.

A model tester found that too, and a regression: an HTTP connection with four requests outstanding got 503 and 504 after 2 s. The node suspended reading in every
read loop, so the socket never counted as emptied, and the bound stayed at the start of the busy period. Now a read that does not fill its buffer proves that the socket was empty,
and HTTP reads up to 4 MiB ahead (`RequestDeadlineTest.chargesNoRequestForTheAgeOfABusyConnection`). A client that keeps the socket full for 2 s beyond that is still charged for all of that time.

Rejected on paper: dropping the requests of a closed connection. A close looks like the half-close of `nc`, and a multiplexed client gives up on a command without closing.
The kernel's `tcpi_last_data_recv` is the age of the newest byte, and the oldest is needed.

## What remains

A request that is delayed before it reaches the host: in the sender's buffer during a cut, in a proxy, or in a hypervisor that holds packets and delivers them more than 150 ms after a resume.
No fix is possible in the server. An HTTP or Redis request carries no time, so a request that was delayed by 15 s has the same bytes, at the same moment, as one that
was sent 15 s later, and that one must be applied. A version condition closes the gap. For a request that the client sends again, see [bug 87](087-redis-resend-and-incr-on-hash.md).

The same holds for a client's own queue, if it sends faster than the node runs its commands. The tests `RequestDeadlineTest.redisWriteThatTheNetworkDelaysOverwritesNoLaterOne` and `httpWriteThatTheNetworkDelaysOverwritesNoLaterOne` are expected to fail.

## A write with an idempotency key

This is fixed for a caller that repeats its write, with an [idempotency key](../idempotency-keys.md), until it has a result. The delayed attempt is then a repeat, and changes nothing, however late it arrives.
A caller that gives up earlier is protected 65 s after the key's creation, or at once if the attempt had a deadline. `IdempotencyScenarioTest` and `WriteDeadlineTest` test that.

## A cut between the client and the node

"No fix is possible" was too strong for a direct connection: during a cut, the node's own segments go unanswered too. `CutDetector` sends a keepalive probe each second on the HTTP and Redis ports, and the kernel ends the connection after two.
Linux sends no probe while output is unacknowledged, so a timer then reads `TCP_INFO`, and closes a connection that has retransmitted and heard nothing for 2 s. The delayed request then meets a reset.
`TCP_USER_TIMEOUT` was rejected on paper, because it also ends a connection whose reader has closed its window.

A cut can now delay a request by about 3 s, not for as long as it lasts. A proxy, and a request that the node has not been connected for, remain, and no server can see those.
The cost is a probe each second on an idle connection, and a lost connection in any cut of 3 s. The test is `CutDetectorTest`.

## A write that waited in its sender's buffer

A model tester suspected this from reading. While the node does not read, the receive buffer fills, and further writes wait at the sender. Afterwards a short read counted as proof of an empty backlog, so those writes got a new 2 s.
The node caused that wait, so it can charge it. After a suspension of over 1 s, `ArrivalTracker` keeps the old bound until a whole poll finds no input, or for 1 s at most, so that a busy connection recovers.
Writes that are really new in that second are charged too. `ArrivalTrackerTest` tests the rule; the case was not run on real processes. A sender with more than the node refuses in that second, or many short suspensions, falls under the section above.

## A socket that is never emptied

A model tester kept 3,000 writes of 2 KB in flight on one connection, and 17 to 37% were refused within 1.5 s of their send; 0.2.0 refused none. Above 4 MiB the node stops reading ahead, so no read emptied the socket, and every write
was charged for the whole busy period. `BacklogBound` now also uses the size of the receive buffer: bytes beyond what that could hold at some time arrived later. The case then had 225,968 writes and no error, in one run, and its HTTP form none either.
The bound is twice the buffer's size divided by the connection's rate, so a slow connection with a large buffer can still be refused early. `BacklogBoundTest` tests the rule; no test in CI runs that case.

## Cost

A write loses 10 to 20 ms of its timeout, except that timeouts below 100 ms keep their length. Each event loop wakes 100 times a second.
For 150 ms after a pause, new writes are charged for the pause too.

## Test

`RequestDeadlineTest.refusesWritesThatArrivedDuringAPause` (open and queued connections), `redirectsNoWriteThatArrivedDuringAPause` and, against false refusals,
`chargesNoRequestForAnIdleConnectionOrASlowSender`. `AcceptQueueTest` covers both transports, and `ClientPauseTest.attemptHasExpiredIfAPausePrecededTheCallOfAWriteWithADeadline` the client. The case on real processes now undoes 0 of 16.
