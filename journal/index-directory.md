# The cost of an index lookup

## Problem

`dense-site.toml` needs about 330,000 lookups a second in the [index](log-structured-store.md#decisions): for each miss, each
update at both replicas, and each record that the cleaner moves. At 16 million records `KeyIndex.seek` took 15 to 17% of a node's CPU.
Two thirds of that was the search for the leaf, which read the first key of about three leaves from memory.

**My wrong guess.** An earlier version kept those keys' prefixes in an array, and I removed it untimed because it had gained nothing at 4 million
records. A slot then has two leaves, so there was nothing to gain. It has 9 at 16 million records, and 220 at 400 million.

The roofline of a lookup is two dependent memory accesses, about 0.4 us here. Each byte of leaf adds to that, because a lookup copies
its leaf and scans half of it.

## Options

| Option | Result |
| --- | --- |
| One sorted array of all leaves, with their key prefixes | Not built. Each split moves half of the array: by arithmetic 5 s of a restart at 12 million keys, and quadratic beyond |
| **An array for each slot** (`LeafDirectory`) | Built. In the dense site's profile, the search fell from 9.6 to 2.4% of a node's CPU, and the whole lookup from 15 to 10% |
| Loading the leaves of a batch of keys ahead | Not built then, but [later](uncached-apply.md). A leaf is 64 cache lines, more than a core has misses in flight, so the copy is bound by bandwidth |
| Restart points within a leaf | Not built. Every edit would have to move their offsets |
| **Leaves of about 1 KiB** (`LeafList`) | Built. A split needs room for three entries and a key may have 1 KiB, so keys over 128 bytes have a second list with 4 KiB leaves |

One thread, 12 million keys, random lookups, with the nodes' JVM options, on a noisy 8-core virtual machine. Three alternating processes each,
before the change to the splits below; a build ran on other cores during the last ones. Microseconds per lookup:

| Keys per slot | `be05631` | With the directory | And 1 KiB leaves |
| --- | --- | --- | --- |
| 730 | 2.3; 2.6; 3.3 | 2.1; 3.0; 2.5 | 1.5; 1.7; 1.7 |
| 24,000, as with 400 million records | 3.5; 6.0; 4.3 | 1.8; 2.1; 3.5 | 1.5; 2.9; 2.6 |

Both together beat the old code in every pair. Separately, the directory is clear only with many keys per slot, and the small leaves only with few.
Inserts did not differ beyond the noise with few keys per slot.

## Small leaves broke the limit of 48 bytes a key

A small leaf has a larger share of directory and of unshared first key. With ascending numeric keys the index took 50.7 bytes a key, and 45.2 with 4 KiB leaves.
That showed an older flaw: a full leaf shared its keys with its neighbour, and ascending keys never came back to fill the gap.

| Rule for a key at the end of its slot's keys in a full leaf | Bytes per numeric key at 100,000 keys | Worst from 5,000 keys on |
| --- | --- | --- |
| Share, as for any key | 50.7 | 50.7 |
| Never share | 34.1 | 54.2 |
| Do not share if the slot has 2, 4 or 6 leaves | 34.6, 35.3, 35.6 | 56.7, 50.9, 49.2 |
| Do not share if it has 8 | 36.1 | 49.1 |
| The same with leaves of 1,280 bytes (chosen) | 37.4 | 48.7 |

The worst cases have under 200 keys per slot, and `KeyIndexTest` rounds them down to 48. The final size was not timed by itself.
