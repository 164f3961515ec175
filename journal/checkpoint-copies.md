# Checkpoint copies without snapshots

## Problem

A site whose peers have trimmed their logs needs a copy, then a replay. The first design had the source
scan a consistent snapshot. Records are updated in an off-heap cache, so a snapshot would need
copy-on-write there, or a full flush first, and would tie the copy to one source process.

## Decision

The receiver takes a cursor vector V that a source has announced, and asks for every record whose
last mutation its own cursor does not cover. The source reads live data. For each mutation up to V,
the record that it returns is at least that new. A newer one is a record copy (S6), which the protocol
already allows if the key's recent write IDs come with it, so each record carries them. The final
entry raises the cursor to V, and replay skips by version what the copy brought early.

What follows from a source having no state:

- Any site that has reached V can serve any page, so a copy is spread over all of them.
- A killed source or a lost page costs one repeated request.
- Sixteen slot ranges with one 512 KB page in flight each fill a long link and bound memory.
- The same code refills a standby that has fallen behind, or has an empty or old disk. Its records
  bypass the log, and it then adopts the leader's position.

At first a new leader at the receiver started again from its cursor, and a standby ignored pushes during
its copy. Neither converged under load; `catch-up.md` has the measurements and the changes.

## Checked in the model

A Python model of the design, which is not in this repository, was extended with these copies, and
with remembering only own mutations' and moves' write IDs (`commit-path.md`). The Java simulator checks the real code too.

| Variant | Schedules | Violations |
| --- | --- | --- |
| First attempt: a site that only references a move ignores the IDs that it carries | 20,000 | 188 writes applied twice |
| Second attempt: the model's insert record is copied without its IDs | 30,000 | 176 writes applied twice |
| As built | 30,000 | none |
| Records are copied without their write IDs | 3,000 | 246 |
| Any site serves a page, whether or not it has reached V | 3,000 | 134 |

The two failed attempts were omissions in the extension, not in the Java code, but both make the
same point: every path by which a record can reach its next master must bring its write IDs.

## Rejected

| Option | Why not |
| --- | --- |
| Ship RocksDB checkpoint files | Sends unchanged records, and would replace the writes that the site took while cut off |
| Apply pushed entries at a standby during its copy | A delta can arrive before its base record; fixing that needs an order between disk scans and entries. Later built with such an order (`catch-up.md`) |
| Standbys tail the queue | The queue lacks imported payloads, and earlier measurements put tailing at 6 ms and a second protocol version |

## The insert record

The first design gave each partition a movable record that names the master of keys that never existed.
It needs special cases in copies (S3, S6), routing (M3) and recovery (B6), and only draining a site
moves it. The insert site is therefore fixed at `partition % siteCount`. Draining a site will need
the record; its initial value can be that same site, so stored data stays valid. It was added later, in another form: see `site-drain.md`.
