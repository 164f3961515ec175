# Not making Redis clients repeat writes

## The problem

A Redis command has no ID, so a resend is a second write. Lineal cannot prevent resends after a crash, but it caused others itself:

| Trigger | Client | What it sends again |
| --- | --- | --- |
| `TRYAGAIN` for the first command | go-redis | The whole pipeline |
| `TRYAGAIN` or `MOVED` at any position | redis-rs, asynchronous cluster client | The whole pipeline |
| `TRYAGAIN` | ioredis | That command, behind later writes |
| A pipeline that outlasts the timeout | go-redis | The whole pipeline |
| A reply after exactly 2 s | Jedis's cluster client | That command |
| A close at full buffers, or in a drain | redis-py, go-redis | The whole pipeline |

0.2.1 answered each case by itself: a table of expected retries, library names, and the letter case of a command. Each new client broke one of those guesses.

## The rule

Once a pipeline has a write that may have run, the node gives its client no reason to send it again, whoever that client is.

- No `TRYAGAIN`. `PendingRetries`, `PipelineResend` and the library names are deleted.
- No `MOVED` behind an unanswered write to the slot. The redirect is decided when a command enters the window, and a command whose slot moves afterwards is forwarded.
- Every command ends 1.8 s after its arrival.
- No close: full buffers refuse any command, and a drain waits for the end of the pipeline.

A pipeline is the time from one idle moment of a connection to the next. A multiplexed connection may never be idle, which only makes its reads count from their arrival.

## Stock clients

Two sites 150 ms apart, the standalone port, and a machine with a load average near 100. Each client sent one pipeline of an `INCR` and reads of remotely mastered keys, once. Every counter ended at 1.

| Client | 5,000 reads | 100,000 reads |
| --- | --- | --- |
| go-redis 5, with three retries; Debian has no later one | 2.0 s; 2,314 refused, as the first client of a cold node | 3.1 s; 89,083 refused |
| redis-py 7.4, with a timeout of 5 s | 1.6 s | 5.2 s, its own encoding included; 91,708 refused |
| ioredis 6.2 | 1.5 s | 4.5 s; 90,510 refused |
| Jedis 8.0 | 1.3 s | 4.8 s; 84,028 refused |
| Lettuce 7.9, slowed by its debug log | 6.5 s | Stopped after 25 s |

During a cut, a pipeline that began with a refused `HSET` left the counter at 1 with redis-py, Jedis and Lettuce. The counters of the other two were mastered beyond the cut, so those runs showed nothing.
go-redis 9 and redis-rs were not run; their behaviour is from their source. The reproduction's model of go-redis 9 ends in 1.4 s with no resend, where it took 6.3 s and counted four times.

## Rejected on paper

- `TRYAGAIN` for a command that is alone on its connection. The rest of its pipeline may still be on its way.
- 1.8 s from the arrival for every read. It is simpler, but refuses most of a long pipeline of reads, whose resend would harm nothing.
- A pipeline that ends only after 100 ms without input. A program that writes, awaits the reply and then reads everything back would get refusals.
- 1,024 reads at a time on every connection. 64 connections would then fill the node's limit of requests in flight, where they are slowed down today.
- Back-pressure by default, which brings [bug 27](bugs/027-queued-redis-write-outlives-deadline.md) back. It is the opt-in `:bulk`.
