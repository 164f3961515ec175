# Owners for the leader's state

## Problem

A review of 0.1.0 found that the leader was one object cut into many files. 30 files held `Partition`, and 16 held `Appender`, so
any of them could change the store or the membership. The leader's phase was six fields in three classes, and a call had five flags and
three nullable states. Adding, removing and taking over sites would have touched all of that. No build rule kept the layers apart.

## What changed

No format changed. The scripted scenarios, the server's tests and 30,000 simulator seeds passed unmodified.

| Before | After |
| --- | --- |
| Four classes wrote the membership | `MembershipController` does |
| Six fields for the phase | `LeaderPhase`, which only `Leader` changes |
| `Appender` and `Partition` everywhere | `CommitLog` and `ReplicaView`; `BatchPolicy` has the timing of entries |
| `Importer` also ran copies | `SiteCopyCoordinator` |
| The flags of `Call` | `CallState` says what it waits for, and `CallProgress` what is known of its outcome |
| A convention | `ArchitectureTest`, in the core and in the server |

Where the result differs from the review's plan:

- **A fifth phase.** A leader that has chosen a successor still serves while its forwarded writes return (T3). That is `FINISHING_FORWARDS`.
  One combination of the flags was dropped: a leader that hands over before its lease has begun now holds a write to an unreachable master for
  its successor, instead of refusing it.
- **`LeaderPhase` is in `log`, not `role`,** because the lower layers read it.
- **Two types for a call.** A write can be committed and wait for a cache load, so one sealed hierarchy would have been a product of the two. `CallState` is
  an enum, so a transition allocates nothing.
- **`ReplicaView` can request a checkpoint.** That changes no state that a reader sees.

The rules found a cycle that the review had missed, between `message` and `health`.

## The tick

`Router.tick` copied and routed every waiting call each 50 ms. An import keeps up to 32,768 writes waiting, most of them for another site.

| Option | Verdict |
| --- | --- |
| Walk the list, and skip by state | Not built: it still misses the CPU cache for each call at each tick |
| A list per state, or a timer per call | Not built: every transition of every request would pay for it |
| The first tick that finds a call waiting for an event parks it until its timeout | Chosen: a call that ends within a tick costs what it did |

Flight recordings of the importing site's two nodes, for 600,000 rows of 2 KB into three sites on 8 cores, alternately:

| | Samples in `Router.tick` | Of all Java samples |
| --- | --- | --- |
| Before | 269, 218, 241 | 11.7, 10.1, 13.5% |
| After | 91, 96, 93 | 4.2, 4.0, 3.9% |

The third import before the change stopped after 401,221 rows; its cause was not recorded.

The guess that almost nothing would remain was wrong. In a fourth recording, 55 of 104 samples were the selection of the due calls, 14 were forwards that had
timed out, and most of the rest were writes that poll until their version has arrived.
