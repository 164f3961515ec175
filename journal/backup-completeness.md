# Where a backup ends, and what it checks

## Problem

Four results of 0.1.0 had one cause: success was reported from something other than the fact itself.

| Input | Result | What had been trusted |
| --- | --- | --- |
| Clocks an hour fast during one backup | The next one exited 0 without 18,816 of 20,000 records | The previous watermark was already past "now" |
| An earlier increment damaged | Exit code 0, and a range that `restore` refused | The last manifest alone |
| A restore interrupted | 18,593 of 20,001 keys were served, and `verify` passed | A note in the backup's directory, which no node sees |
| A drained site switched off | `backup` exited 1, and `watch --until-current` hung | Every site's clock had to advance |

## The end is a cursor (W6)

| Option | Verdict |
| --- | --- |
| Keep the watermark, and discard readings from the future | Repairs this input only. A clock that is behind still delays the end, and one that jumps ahead ends it early |
| Stop when the serving site has nothing more | Omits writes that another site has acknowledged but not delivered |
| The age of a confirmation, on monotonic clocks | Needs a bound on message delay |
| Ask each site for its last sequence, confirmed by a barrier | Built. One WAN round trip and one log entry per site and partition |

Only the last was built. It reuses the pull with a third kind of start, so no frame was added. The client now reads the
sequences in a position, which lets it name the site that it lacks. A timeout remains, but can only turn success into exit code 1.

Times still matter for `restore --time`. An increment records when it ended, and no write in it or before it counts as
later than that. An increment with a write dated over a minute outside it has no range of times. Taking a full backup
after each clock step was the alternative; it costs a whole copy, and the old ranges would still overlap the new ones.

## Drained sites

My first idea was to skip any site whose membership said "drained". That flag is set by the order, while the site still masters
records, so a site cut off during its drain would have lost writes silently. Only its own leader knew of the end, in memory.
The end of a drain is now logged, and `site drain` waits until the other sites have logged it too. A drained site can write again only
after another site, which has logged its undrain, moves a record to it. So it is left out only if every other site answers, and all agree.
My first version checked only the answers that came. One simulator seed of 5,000 found a cut-off site that left out a site which had
been undrained meanwhile. The end was still reported as unknown, but the list of missing sites was too short.

The watermark skips such a site only while it is silent. After an undrain, its writes can therefore be dated before a
watermark, by the difference of the clocks. The simulator's check allows exactly that, for sites that were drained.

Still held up, by design: with two sites, the log is not trimmed while the other is off (S4), and a second drain or a rebuild needs all sites.

## The chain

Comparing file sizes would miss a flipped bit, so each run hashes all increments since the last full one. That is the
price of the promise: an incremental backup reads the whole chain locally. (Since 0.3.0, [only `--verify` does](backup-cost.md#the-check).) On damage, failing would leave the cluster with no
usable backup until someone looked, so the run takes a full increment and names the file. `restore` now walks back from
the increment that it needs, and ignores damage before a full one.

## A restore in progress (W7)

A marker record would have reached `verify`, but clients would still have read absent keys, and an update of one would have made the
restore skip it. The phase is in the membership instead, so it is logged, replicated and checked with one flag per request.
Readiness was left alone: `cluster start` waits for it, and could then not start a cluster whose restore is to be resumed.

## A drained site during a takeover

Seed 9042839, one of 100,000, found an end that was too early. Site 2 had fenced site 1 and was then cut off. The drained site 0 was undrained, got a record from site 1, which did not know of its fence, and wrote it.
Site 2 left site 0 out, because "every other site has answered" did not include the fenced one. A backup could thus have missed an acknowledged write.
Now no site is left out while one is fenced. After the takeover the rule holds again, because the finalizer has heard from every survivor since its seal.
