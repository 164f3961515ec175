# Rebuilding a site that has lost its disks

## Problem

F8 said what a rebuild must achieve, and neither the Python model nor the code had any of it. Reading the
code showed more than a missing command:

- A site whose queue and storage disks were all empty looked like a new cluster. It would have led epoch 1,
  and acknowledged version 1 of keys that exist elsewhere. Only a site that kept one of the two was stopped.
- With imports by reference, a site's log can refer to mutations that no site holds any more. Its replicas
  then stay incomplete for ever.
- The lost site's history has no clean end. Moves, `SITES 2` writes and record copies (S6) are applied ahead
  of the cursor, so a survivor can master a record, and write on it, because of a mutation that lies beyond a
  hole in the sequence.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Agree on a last sequence E, and continue at E + 1 | Drops `SITES 2` writes beyond E, and strands survivors' writes whose `after` is beyond E |
| A new origin per incarnation, so that vectors grow | Changes every vector, filter and per-origin array, and still needs a way to close the old origin |
| Raise a record's version at its next write, not in the rebuild | Until then a conditional write and a session cannot tell that it was rolled back, and a standby's lost write stays |
| Merge from every replica, or discard the stores of those not merged from | The first needs every node up. Both need a rule for an old disk that returns later, and the second can discard a site's last copy |
| **Put the incarnation in the sequence's high bits, and cross the gap by a checkpoint copy** | Built |

The chosen design changes no mutation, record or vector format. A survivor that has logged the new incarnation
has a cursor below its base, and that one comparison is the seal: it imports nothing of that origin, and takes
only a copy that reaches the base. The copy is the existing one. It also releases incomplete replicas, because
the base covers whatever their log refers to.

## What needed care

- **Telling a new cluster from a wiped site.** A new log draws an ID and serves only when all other sites have
  logged it. Hearing from one is not enough, since that one may never have heard from the old log. The price:
  the first start needs every site.
- **Writes that only a standby has.** A survivor's leader can lack a by-reference import that its standby, or
  its own old disk, holds. If the key is known, the reissued version overwrites it. A lost insert is not known,
  and stores cannot remove keys, so replicas hide records by their sequence. For that, every surviving record
  has to leave the range, including those that moved on: they are reissued with the same version.
- **The size of the step.** A rebuild can be lost before any site has copied it, after it acknowledged writes.
  The step is therefore multiplied by the incarnation. 10^9 is above the writes that a full log can hold, and
  keeps the old version readable in the low digits. First versions at first rose by one step per rebuild. Rereading
  found that too little: a key inserted after rebuild 1 and raised by rebuild 2 has the first version of rebuild 3.
  No seed had found it, since the survivors must forget the insert after the second rebuild.
- **Write IDs** are gone with the site. The rebuild therefore ends no earlier than 11 s after the seal,
  when no retry is left. At first its checkpoint implied that wait; then checkpoints became faster, so it is explicit.
- **Epochs** start from 1 again, and a delayed forward carries a deadline on the old process's clock. Other sites
  see the incarnation in the epoch's high bits.

## A partition that kept only its queue

Treating it as a lost site would drop acknowledged writes that its queue still has. Instead a replica appends
an entry that ends service, skips to it, and exports the log as any leader does. The rebuild starts when another
site has checkpointed all of it. This is why every log entry has the membership: the last entry is all that
such a replica can read.

My first idea was to let that replica's cursor claim its own sequences, so that the export needed no change.
A standby would then have omitted those records from its next copy. The export uses the required vector
instead. For a similar reason the rebuild's first copy starts from the zero vector, not from the leader's cursor:
a leader with an old disk would otherwise leave out what its empty standby lacks.

## Evidence

The simulator ran the real core before any cluster did, and the first version passed all its seeds. That proved
little, so I planted 25 bugs, one at a time, and ran 1,500 seeds with `-Dsimulator.siteLossProbability=1` and the
scripts of `RebuildScenarioTest` against each. Three scripts and one check exist because of what this missed.

| Planted bug | Failed seeds | Script fails |
| --- | --- | --- |
| A new log serves without hearing from the other sites | 556 | yes |
| Copies ignore the seal | 259 | yes |
| Versions are not raised; the step is not multiplied; inserts start at 1 | 104; 36; 30 | yes |
| Epochs have no incarnation | 46 | yes |
| The merge reads one site only | 11 | yes |
| Lost inserts are not hidden | 7 | yes |
| Moved records are not reissued; a reissue of the same version is skipped | 2; 3 | yes |
| The log is not exported first | 4 | no |
| No wait for the seal; none for retries | 2; 2 | no |
| A range is hidden before the cursor reaches its end | 1 | no |
| Streams ignore the seal; record copies do | 0; 0 | yes |
| A replaced log's statuses are accepted | 0 | yes |
| The first copy starts from the leader's cursor | 0 | yes |
| **The range of an earlier, lost rebuild is ignored** | **0** | **no** |

The last rule rests on reasoning alone. The other six bugs are in `site-drain.md`. The final core passed 4,000
ordinary seeds, and the one before the change of first versions passed 5,000 that all lose sites.

On real processes, once each, on a machine with a load average above 100, so that times are only indicative:

| Command | Result |
| --- | --- |
| `check --scenario site-rebuild --duration 10 --rate 300` | No violation in 104,728 operations. 143 acknowledged writes were lost, none with `SITES 2`. The rebuild took 12.4 s |
| `check --scenario storage-rebuild --duration 1 --rate 300` | No violation in 195,142 operations, and no write lost. The rebuild took 17.5 s |

By hand, I destroyed one of three sites a minute after loading 100,000 records, and killed all storage nodes of the
other two with it. The rebuild released them, and `verify` found all six replicas equal, but 1,239 records were gone.
All were in the one partition whose inserts the lost site had committed, and inside the reported range: the others had
imported them by reference, and had not checkpointed yet. (That partition had 6,227 records of the lost site against about
7,500 in the others, and the same 17,500 of the surviving sites.) That is the stated cost of references, and larger than I
had pictured, so the runbook now says it.
