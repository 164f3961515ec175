# Draining a site

## Problem

A site that is switched off refuses writes to its records, and to every key that does not exist yet in the
partitions where it is the insert site. That site was fixed (`checkpoint-copies.md`).

## The insert record

| Option | Cost |
| --- | --- |
| A record under a reserved key, as in the design | Every scan, export, feed and comparison must hide it. It must stay cached. Copies need two clauses (S3, S6), and imports by reference a third (B6) |
| A new kind of change in the streams | Every reader of changes must skip it, and copies must still carry it |
| **A value in each log entry's header, exchanged in the site statuses** | About 150 bytes per entry and status at five sites. Built |

Only its master changes the record, so the higher version wins and order does not matter. It can therefore
arrive ahead of the inserts that precede it, which is what S3 and S6 forbid. B6 alone makes that safe: the record
has each earlier master's last sequence, and the new one waits until its cursor covers them. M3's route version
needed no new field: the header of an absent key has the record's version as its sequence.

## Who moves the records

A command that scans and moves would pull every record to the operator's machine, and stop with it. The leader
does it instead, through the ordinary write path, one page at a time.

Repeating scans until one finds nothing proves little, because a move can be in flight. The scan starts once each
other site has logged the drain, and this site has applied all that it committed until then. One scan then suffices.

An unconditional move of a record that has just left would be forwarded, and take a second version; a conditional
one would always fail on a hot key. The move is submitted as a request of the receiving site, which gets a redirect.

## Evidence

Planted bugs, each against 1,500 simulator seeds:

| Planted bug | Failed seeds |
| --- | --- |
| Records still move to a drained site | 72 |
| The drain ends before the other sites have its moves | 51 |
| The scan starts before the last move has arrived | 11 |
| A new insert site does not wait for earlier inserts (B6) | 5 |
| Inserts go on while the insert record moves | 0; 8 after adding bursts of inserts and a direct check |
| Absent keys have no route version (M3) | 0. With B6 it only saves redirects |

`check --scenario site-drain --duration 1 --rate 300` ran three times, at load averages of 130 to 235.

| Run | Result |
| --- | --- |
| Five sites | Failed: 18 of 8,257 writes. 12 were Redis redirects, which the check wrongly counted, and 6 timed out. The overloaded cluster had 10 failovers |
| `--sites 3` | Failed: 41 of 5,980. Those that I listed were calls of the check's own HTTP client, which had stalled 5 s before the drain. The scenario now warms up for 20 s |
| `--sites 3`, with both changes | Passed: none of 7,416 writes failed. The drain took 3.6 s |

A timeout still counts as a violation, so the scenario needs a machine that is not saturated. It has not passed at five
sites, for lack of one. Draining one of three sites with 100,000 records of `three-sites.toml` took 6.6 s, the command's start included.
