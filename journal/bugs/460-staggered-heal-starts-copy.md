# 460. A site took a copy after a cut that was within the retention

State: fixed in the simulator; not run again on separate machines

Found on separate machines: after a cut of 60 s, with a retention of about twice that, 38 of a site's 48 partitions started a copy 0.8 s after the heal. The last ended 143 s later.
That run was not traced. The cause below comes from reading, and the simulator reproduces the symptom with it.

**Cause.** The links of a cut heal at different times. The first site to return becomes the relay for every other origin (X4). A relay has only its history in memory, so it reports the backlog as unavailable.
The fix of [bug 92](092-waits-and-needless-copies.md) deferred the copy until the origin had been silent for 6 s, but a longer cut has already used up that time.

**Fix.** The 6 s count only while a stream needs the unreachable origin's log and has a reachable source to copy from (`OriginTimeout`). Only contact with the origin resets them. No message or format changes.

| Rejected, by reasoning | Why |
| --- | --- |
| Count from the end of this site's isolation | A site that was cut off together with another one was never isolated |
| Count from the relay's return | A relay whose link keeps failing would defer the copy for ever |
| Count per stream, from its last progress | With a permanent cut from a writing origin, every further copy would wait 6 s, in which the backlog can outgrow the relay's history again |
| Let a relay read other origins' mutations from its queue | It would also replay for a lost origin, but the log of an earlier release has imports only by reference, and a log's retention follows its own site's mutations |

**Cost.** A site that needs a copy because an origin stays unreachable starts it 6 s after the relay's report, even if the origin has been down for long. A new leader starts the timeout again.

**What stays.** A relay [now reads its log](../replay-and-credits.md) after all, and reports what that lacks as unavailable. An origin whose link heals more than 6 s after that report still causes a copy.
A stream asks one relay, although another one's log could be longer.

**Test.** `StaggeredHealScenarioTest`, with five sites. Its cuts last until the relays have trimmed their logs. Three of its tests failed without the fix. Two others show that the wait ends if the origin stays unreachable, also with an intermittent relay.
