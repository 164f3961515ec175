# 56. A large restore ran out of file descriptors or heap

State: fixed

A model tester of the leads found it.

## How it showed

With 1,024 descriptors, the restore of a 40 GiB chain failed with "Too many open files", after it had closed the cluster. The tester saw it run out of heap at 560 GiB.

## Cause

`Buckets.splitFiles` opened one buffered file for each 32 MiB of eight partitions' events, all at once.

## Fix

It opens at most 256 files, and splits each again by the next digits of the key's hash. Two rounds cover 2 TiB. An unusable `--temp-directory` now fails before the cluster is closed.

## Cost

Beyond 8 GiB in eight partitions, the events are written to the temporary directory twice. The space that it needs grows by a 256th.

## Test

`BucketsTest` splits into over 2,000 buckets in a process with 1,024 descriptors and 64 MiB of heap.
