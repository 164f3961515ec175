# 44. One site that restarted with clocks ahead deleted records everywhere

State: fixed

Found by a model tester of expiry. Two of six nodes restarted 8 h ahead, and deleted 24 of 50 records that had an hour to live. This entry has the design for bugs 44 to 51, 170 and 171.

**Cause.** `ExpiryClock` trusted the first agreement of raw wall clocks, and counted nodes. The nearest peer is in the same site, and has the same error.

## The fix

- A pong has the sender's wall clock, its confirmed expiry clock, and its deletion limit. A new replica adopts a confirmed clock. With none, it needs a majority of the sites, and waits up to 5 s to hear every peer first.
- A site has one vote. A local peer counts beside other sites only if it contradicts the own clock, which still settles a tie at two sites.
- A confirmed clock steps only as far as a confirmed peer and the wall clocks' median both go.
- The **deletion limit** is a time in entries and checkpoints that advances at most twice as fast as the uptime, so no start makes it jump. Deletes that no request needs stop there, and so do an unconfirmed clock's deletes of records that seemed expired at its start.
  An unconditional replacement or delete is exempt, since its result is the same either way.

## Rejected by reasoning

| Option | Why not |
| --- | --- |
| Exchange only the expiry clocks | After a real correction of all wall clocks, each replica is outvoted by its peers for ever |
| No delete on an unconfirmed clock | A lone site could never take a lock or count a rate limit again (bug 51) |
| Start the expiry clock itself at the logged time | After a real outage, expired tokens would be served for as long again |
| Keep the limit in `createdMillis`, with no new field | After every outage, new entries would look old, and feeds would lose retention |
| A limit that only ever runs at double speed | After one start in 1970, nothing would be swept for decades. It now gives way after an hour on a confirmed clock |

## What a model tester found in the first version

Each showed on real processes, and has a test that failed before its correction.

| Find | Cause | Correction |
| --- | --- | --- |
| A retried increment was applied twice after a jump of all clocks | Entries had the slewed time, and bug 21's fix forgets write IDs by the intervals between entries | Entries have the median, which jumps once |
| Two clocks 3 s apart never confirmed, and a new cluster then deleted nothing | Two tolerated errors differ by up to 4 s, and only a confirmed clock started a limit | They agree within 4 s, and a limit starts after 5 s in any case |
| A lone node failed requests for keys that were written after its start | The limit lagged by the idle time and the outage | A record that had not expired at the start needs no limit |
| 30 s into a cut, a site followed the clocks that it had ignored | A local peer's reading evicted those of the other sites | Only another site's does. A step after a suspension then has to clear them, and uses the own wall clock |

## Cost

`log_entry`, `checkpoint` and `peer_message` are version 5; an entry has 8 more bytes. After an outage of the whole cluster, expired records are hidden at once, but deleted without a request up to an hour late.
A site that restarts while it reaches no other delays updates and `LATEST` reads of records that expired while it was down, by up to half the time from its last entry to their expiry.

## Tests

Ten new cases of `ExpiryScenarioTest` failed before; this bug's is `siteThatStartsWithWrongClocksAdoptsTheTimeOfTheOthers`. The original cases pass on real processes.
