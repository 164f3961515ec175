# Deadlines across a suspension

## Problem

A client was suspended for 67 s after its write had committed and the reply was lost. `CLOCK_MONOTONIC` had stopped, so the client
still had time left. It read the server's clock again, stated a new deadline on it, and retried. The master had forgotten the write ID
after 11 s, applied the write again, and undid a later password change. By reading, a suspended server had three faults of that kind: it
kept its lease, ordered writes after their deadline, and forwarded them with a late one. Every earlier test paused with SIGSTOP, under
which the clock runs on.

## Options

| Option | Result |
| --- | --- |
| `CLOCK_BOOTTIME` | A paused virtual machine can stop it too, and the client targets Java 17, which cannot read it without JNI |
| The wall clock | A backward step extends leases and deadlines |
| One clock for everything: monotonic plus the wall clock's forward jumps | A forward step expires write IDs, cuts the takeover wait short and looks like a dead leader |
| That clock for what must end, and the monotonic clock for what must last | Chosen: `DeadlineClock` |

The two clocks have different origins, so code that mixes them fails in its first test, and not at the first step of a clock.

## What the first design got wrong

- **The client failed a write as soon as the deadline clock said so.** After a mere step, the earlier attempt can still commit, and
  would overwrite the caller's next write. So the jump shortens only the attempts, and the call waits for its monotonic deadline.
- **A forwarded deadline was the remote reading plus the time since.** On the deadline clock, a step of an hour makes that an hour
  late. The reading's age is monotonic time, and only the remainder is on the deadline clock.
- **A forward step failed requests for up to a second**, until each client had read the server's clock again. For 3 s after a jump an
  expired request gets `NOT_LEADER`, which the released client retries too.
- **One reading per pass of the event loop** is too old for a read that arrives during a pause within that pass. The lease uses one
  reading per socket read, which replaces one per request. A write reads the clock again after its ID was looked up: a pause between
  the deadline check and that lookup could expire the ID, with SIGSTOP too.

## On real processes

A preloaded library stopped a leader's `CLOCK_MONOTONIC` during SIGSTOP. Its standby took over and changed a password, and eight
`MONOTONIC` reads waited in the old leader's sockets. In five rounds 0.1.0 gave the old password in 8 of 40 reads, and this design
in none. After steps of both nodes' wall clocks by +1 h, -1 h, +5 s and +2 h, all 28 HTTP requests succeeded.

## When every clock stops

The client has one more witness. If two readings of a server's clock are further apart than its own clock allows, a write with an unresolved
attempt is only sent as expired. A leader has no such witness without a round trip for each read, so that remained an assumption. [Bug 20](bugs/020-lease-outlasts-uncounted-pause.md) added that round trip.
