# Prefixes that name their insert site

## Problem

A partition had one insert record (M4). With five sites, four of five new keys therefore cost a WAN round trip, and a fifth failed during any site's outage.
A login creates a session token, so it depended on a random other site. The token is generated by one site, and no other would ever create it.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A flag on the write: "this key is unique" | A wrong flag gives one version two values, and a `LATEST` read of an absent key has no site to ask |
| Prefixes in the configuration file | Two sites with different files both insert. A drain cannot move them |
| One table, written by the default insert site | Each change needs a second round, in which the old sites confirm that they have stopped. Every change and drain would need that site too |
| An independent insert record per prefix | A removed prefix needs a tombstone in every log entry for ever, or an old status revives it |
| A record per prefix, with versions that continue across records | Chosen |

The last treats the table as a function from keys to insert records. A new record starts at its parent's master, with the parent's vector and the next version.
A removed one first moves to its parent's master, which merges the two into a version above both. So each key sees exactly M4: a rising version, each
written by the master of the one before. Routing (M3), the wait for earlier inserts (B6) and the rebuild needed no new rule, and a
removed record loses every merge to its parent.

The operator's choice is a field of the record, not a second table. A separate table would need a writer or tombstones of its own.
The cost is that a change needs the record's master. A leader passes the command there with the version that it saw, so that a delayed one cannot undo a later change.

## Cost

Without a prefix, the table has the bytes of the old record, and a request has one more comparison. Only an absent key searches the table.
Every log entry and status has all records, each with its prefix, 12 bytes, and 8 bytes per site. That is the reason for the limit of 32.

`many-inserts.toml` at 10,000 operations/s on three sites and 8 cores, alternately. No key matched a prefix, which is the longest search:

| | Storage cores | Queue cores | WAN bytes per write | Disk bytes per write |
| --- | --- | --- | --- | --- |
| Before this and [the redesign](leader-state-owners.md) | 1.70, 1.87, 1.94 | 0.37, 0.42, 0.43 | 5,182-5,187 | 9,520-9,575 |
| No prefix | 1.90, 1.83, 1.95 | 0.41, 0.40, 0.43 | 5,182-5,186 | 9,503-9,563 |
| 32 prefixes | 1.95, 1.79, 2.06 | 0.41, 0.40, 0.43 | 5,537-5,546 | 11,063-11,280 |

The CPU differences are within the noise. The bytes are per entry and per status, so their share should fall at higher rates.

[The manual](../docs/prefixes.md) has the latencies.

## Planted bugs

Each ran alone on seeds 0 to 999 with `-Dsimulator.prefixProbability=1`.

| Bug | Failed seeds | Most common violation |
| --- | --- | --- |
| The new site waits only for the default record's earlier inserts | 26 | one write per version |
| The old site inserts while the prefix's move is uncommitted | 148 | insert without the insert record |
| An absent key is routed by the default record | 755 | insert without the insert record |
| A new record starts at its home site, with no handover | 73 | insert without the insert record |
| A new record keeps its parent's version | 359 | prefix is not at its home site |
| A new record lacks its parent's vector | **0**, then 267 | earlier inserts forgotten |
| A merge drops the removed record's vector | **1**, then 160 | earlier inserts forgotten |
| A merge raises only the parent's version | 199 | insert record went back |
| A site merges into a parent that another masters | 7 | one write per version |
| A nested prefix merges into the default record | 75 | insert record went back |
| Any site changes a record | 2 | prefix is not at its home site |
| Merging two tables keeps a removed record | 144 | prefix is not at its home site |
| A drain leaves the site's own prefixes | 72 | drain does not end |
| A removed site's prefixes stay | 40 | prefix is not at its home site |

The first guess was that racing inserts alone would expose a lost vector. That takes two changes of nested prefixes within one stream's lag, so the
simulator now checks the vector in each log entry.

The check of versions was too strict at first: it failed in one seed of 10,000, where a joining site replaced its table by an older one of the other sites.
A1 requires that, and such a site has served nothing, so the check skips that one entry.

## Inserts with and without a prefix, in 0.2.0

Clients at `eu-west`, one request at a time; five sites on one 8-core machine with the [emulated WAN](../docs/local-cluster.md), three runs:

| Median (p99) in ms | Java insert | HTTP insert | Redis `HSETNX` | `LATEST` read of an absent key | Failed with one other site cut off | With all cut off |
| --- | --- | --- | --- | --- | --- | --- |
| No prefix | 91-95 (121-128) | 91-92 (120-122) | 91-92 (120-128) | 89-90 (116-119) | 151 of 800 | 612 of 800 |
| Prefix | 0.9-1.4 (5.6-6.6) | 0.7-1.0 (2.0-3.9) | 0.8 (1.6-2.9) | 0.7-0.8 (1.3-2.4) | 0 of 800 | 0 of 800 |
