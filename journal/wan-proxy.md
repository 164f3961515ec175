# The WAN proxy polls on a timer

## Problem

At the goal, about 450 MB/s in 100,000 chunks/s cross the simulated WAN, on a machine whose 32 cores
are all budgeted. The proxy may have about 1.5 of them, must never deliver early, and should add less
than 1.5 ms. Earlier measurements put a thread wake-up on the test machine at about 45 us, so one wake-up
to read and one to write each chunk would cost 9 cores. That is arithmetic; I did not build it.

## Design

A relay thread sleeps on a timer and calls `selectNow` once per millisecond, so a sender's `write`
never has to wake it. It writes due bytes every 0.5 ms. With a single 1 ms tick, bytes stamped just
after a tick miss the tick that is a whole number of milliseconds later, so the error would reach 2 ms.

Bytes go from a socket into pooled 64 KB direct blocks and out again, with no copy in user space.
Each stream fills its own blocks: slices of a shared slab would let one stalled heartbeat connection
pin a slab per message. Handshakes are blocking code on virtual threads. Netty was not needed.

A cut stops both reading and writing. Dropping bytes would be cheaper, but TCP never leaves a hole in
a stream, and a reader would report corruption that no network causes.

## Measurement

300 connections over all 20 links, 4,500-byte messages, 3 relay threads, 8 s after 5 s of warm-up.
One run each, at a load average of about 20 from other jobs, so indicative only. The error includes
the receiver's own wake-up.

| Chunks/s | MB/s | Proxy cores | Error in ms: min | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0.23 to 0.31 | | | | |
| 1,000 | 4 | 0.38 | 0.16 | 1.1 | 1.9 | 2.8 |
| 100,000 | 450 | 1.98 | 0.11 | 1.3 | 2.3 | 9.2 |

No message was early. Both targets were missed: 2.0 cores against 1.5, and only the median error is
under 1.5 ms.

## Wrong guess

I expected the tick to batch. At 333 messages/s per connection it does not: every message still costs
one `read` and one `write`, about 17 us together. It batches only above 1,000 messages/s per
connection, so fewer, busier connections are the way to lower the cost. The idle cost, 6,000 timer
wake-ups per second, was also higher than I expected; a machine under 20 cores gets one thread.
