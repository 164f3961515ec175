# Threading and batching in the storage node

## Problem

The goal is 2 million reads/s in about 16 cores of storage nodes, which also apply 1.5 million
mutations/s. An earlier probe on the test machine put a request at 10 us with one system call of its own
and 1.8 us in batches of 16. The request path had to be little more than a lookup and a copy.

All numbers below come from a shared machine with 32 cores and a load average of 20 to 65. They are
indicative only.

## Design

- A shard is one Netty event loop that owns replicas. The client names a shard in its first frame, and
  the server registers the socket there. A read is decoded, served and encoded on one thread.
- Replies are appended to pooled 32 KiB chunks and written once per connection at the end of the loop's
  pass. There is no timer: a batch is what arrived during the previous pass, so it grows with load.
- Netty runs tasks until its queue is empty, for up to a second. The core yields during a long apply by
  resubmitting itself, which would have starved the sockets. `Shard.defer` therefore runs only the
  tasks that were queued when the end of the pass began.
- Netty's `ByteToMessageDecoder` asks for more input when it has passed no message on, even with
  automatic reading off, which defeats back pressure. `FramedConnection` keeps its own buffer and stops
  between two frames: 1,000 pipelined reads of a 500 KB record are 40 KB of input but 500 MB of output.
- While a write is incomplete, further replies stay in the open chunk. Handing each to Netty would let
  a slow reader pin 32 KiB per 40-byte reply, unseen by a limit that counts bytes.
- Waiting requests have separate memory limits for writes and for each read level. With one limit,
  writes that wait for a dead queue would lock out `ANY` reads, which R1 promises without a queue.

## The read path alone

One partition, 100,000 records, uniform keys, replies of 2,228 bytes, 16 connections in a closed loop,
an in-memory log. CPU time of the shard threads, 2 s per figure, with the profiler on.

| Requests per system call | us per read |
| --- | --- |
| 1 | 13.5 |
| 8 | 3.9 |
| 16 | 2.3, 2.4, 3.4 |
| 64 | 2.1 |
| 16, sent to the wrong shard | 3.3 |

The target of 2 us at 16 was missed. Of the Java samples, 42% were the store's index probe and record
copy, which uniform keys turn into cache misses; no method of the server reached 3%. I expected the
hand-off to be much dearer. At saturation the other thread rarely sleeps, which is the likely reason, and
the noise here (2.3 to 3.4 for one setting) hides the rest. Its cost at moderate load was not measured.

## The whole node

One site, the peak mix at 300,000 operations/s (350,000 requests/s), two nodes with two shards each,
the real queue. The shards used 2.0 cores, or 5.7 us per request, commits and standbys included.

| Share of shard CPU | Where |
| --- | --- |
| 27% | socket writes |
| 10% | socket reads and `epoll_wait` |
| 21% | the store's lookup and copy |
| 14% | applying mutations (overlaps the row above) |
| 5% | decoding requests, most of it hashing the key |

## Optional: a minimum interval between passes

Sleeping until a fixed time after the previous pass should merge several client writes into one read
and one write. I overrode `runIo` to park for the rest of the interval when no task was queued, and
switched the interval every 3 s within one run.

| Interval | Shard cores, four periods | Wake-ups/s per shard |
| --- | --- | --- |
| none | 1.97, 2.02, 2.07, 1.92 | 2,470 |
| 250 us | 2.09, 2.02, 2.14, 2.06 | 2,230 |
| 500 us | 1.77, 1.78, 1.93, 1.78 | 1,450 |

The generator then sent once per 300 us, so a shorter interval gained nothing. 500 us saves 9%, but
delays every request of a lightly loaded node and every step of a commit, and it saves nothing once a
shard is saturated, which is when CPU matters. It is the setting `storage.batch_interval`, off by
default. The experiment subtracted 50 us of timer slack from each sleep; the setting does not.

## A wrong suspect

The first run at this rate refused 54% of requests as `OVERLOADED`, and I suspected the new admission
limits. Counting replies in the server showed no refusal, and shards at 22% CPU. The generator had one
thread, which was saturated, and the refusals came from the client's own in-flight limit. With three
threads there were no errors.
