# 660. A restarted replica used its wrong clock until the first pong

State: fixed

Found in the simulator: `firstWriteGetsTheRightTimeIfOneOfThreeSitesStartsAhead` failed for 7 of 16 seeds, and for all 16 with [steady replicas](../steady-replicas.md).

**How it showed.** The guarantees say that one node, or a minority of the sites, ignores a wrong clock "also from their start". For some 100 ms it did not.
A clock that was ahead hid live records, and one that was behind returned expired ones. A master also **stored an expiry time that was wrong by the clock's error**, so with a clock behind, an acknowledged record had expired at once.

**Cause.** A replica served as soon as it was readable and its incarnation was confirmed. Its clock needs a pong. The first ping is due after 200 ms, and goes to another site only after that site's status.
[Bug 47](047-start-with-wrong-clocks.md) noted the hiding, but not the writes.

The simulator, 16 seeds each, with a clock a year ahead and an `ANY` read every 10 ms. Times are in ms, as median / maximum.

| Restart | Wrong answers lasted | The same with steady replicas | First answer, before the fix | After it |
| --- | --- | --- | --- | --- |
| One standby | 160 / 190 | 150 / 190 | 50 / 60 | 210 / 210 |
| One site | 0 | 0 | 2,760 / 2,760 | 2,760 / 2,760 |
| All sites, one of them wrong | 80 / 240 | 100 / 410 | 2,760 / 2,790 | 3,000 / 3,060 |
| A site that is cut off, with right clocks | | | 2,980 / 3,010 | 5,750 / 5,760 |

So steady replicas are not the cause, but the longest window was longer with them. After the fix, no run had a wrong answer.

**Fix.** While a new clock is unconfirmed, requests for a record with an expiry time wait, as do writes with a time to live and scan pages with such a record. A standby refuses the read, so that the client asks the leader.
The wait ends 5 s after the start, or 3 s after the replica became readable if that is later. With only the first bound, 5 of 8 runs still failed if the queues started 8 s after the storage nodes.

| Rejected by reasoning | Why |
| --- | --- |
| Ping sooner | Shortens the window, but leaves a round trip |
| Not readable until the clock is confirmed | Delays records without an expiry time too |
| Judge by the deletion limit meanwhile | Returns records that expired during an outage |
| Hold only records that seem expired | Leaves the clock that is behind |

**Cost.** The last two columns, for records with an expiry time only. A site that restarts alone serves them almost 3 s later.

**What remains.** A site that has served alone for longer than the wait uses its own clocks, as documented. It goes on until the first pongs after other sites return.

**Tests.** `StartClockScenarioTest`, with four seeds in both modes. Nothing was run with wrong clocks on real processes.
