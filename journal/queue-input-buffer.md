# The bookie's input buffer

## Problem

On two cores, `boundsMemoryForAFrozenNodeAndRepairsItLater` failed about once in ten runs, with "not
enough non-faulty bookies". Only one node was frozen, so a healthy one must have failed an append.

I first guessed that a ZooKeeper election had cleared the key against which a bookie checks requests.
That key is cached. With logging on, the client showed a connection reset by a healthy bookie, and that
bookie an `OutOfMemoryError` for one buffer of 130 MB, although only 4 MB were in flight.

## Cause

BookKeeper passes an entry as a slice of the buffer in which Netty's frame decoder collects input. Netty
discards the consumed part of that buffer at the end of a read, unless a slice is held. It replaces a
full buffer if a slice is held then, and otherwise grows it. Since the I/O thread writes the journal
right after each read, a slice was always held at the first point and never at the second. So the
buffer grew for as long as every read brought a complete entry.

## Fix

The bookie copies each entry and releases the slice at once. With the nodes' direct memory lowered to
64 MB, the test failed 12 of 12 runs before and none of 12 after. It now runs with 128 MB instead of
256. The cost of the copy was not measured.
