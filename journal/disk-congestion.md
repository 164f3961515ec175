# Write-back on a disk that slows down

## Problem

At 1,000,000 operations/s the queues write 369 MB/s and the stores 143 MB/s, to one disk. About every 30 s that disk takes only 200 to 350 MB/s for some seconds, and commits then wait 300 to 550 ms.
A bare C program that writes 400 MB/s sees the same stalls, so they come from the host. A checkpoint has a minute to spare, and a commit has 20 ms.

## Options

| Option | Verdict |
| --- | --- |
| An idle I/O priority for the stores' threads | Not built. The scheduler orders only requests that wait for a slot in the device's queue, which has 256 |
| Let the queue tell the stores of slow commits | Not built. On separate machines they share no disk, and the store would yield for nothing |
| **Pause after a slow write of the store's own** | Built |

## Design

`DiskCongestion` is shared by a process's stores. A write is slow above 5 ms plus three typical latencies, and pauses background writes for 20 times its excess, at most 1 s. The next write measures the disk again.
The pauses have a budget of 8 s, which refills at a quarter of real time. Without it, a disk that is always slow would postpone each flush to its last moment.

- The cleaner pauses only while its backlog is within what it may postpone anyway. Evictions never pause.
- A flush makes up for a pause by a higher rate. In the last fifth of its duration that would be a burst, so its deadline moves instead, by at most a twelfth of the duration. The log then holds 96% of its retention instead of 90%.
- An overdue or requested checkpoint is expedited, and never pauses.

## Result

On a simulated disk whose latency rises from 1 to 60 ms for 6 s, a flush writes under a third of its normal rate, under 1.25 times that rate afterwards, and meets its deadline (`DiskCongestionTest`).
**Its effect on the main job's write p99 was not measured by itself.** It cannot remove the stalls: the queues alone write more than the disk takes during them. By arithmetic, at 275 MB/s their backlog grows by about 140 MB/s instead of 240.
