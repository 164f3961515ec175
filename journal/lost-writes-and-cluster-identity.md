# Four wrong answers at the edges of feeds, backups and rebuilds

`review.md` and `change-feed.md` ended with four known wrong answers, each covered by a sentence in the
documents. This entry replaces those sentences by rules. The rejected options were weighed on paper.

## A consumer keeps an insert that a rebuild has lost (W5)

A rebuild overwrites a lost update with a higher version, but no site knows the key of a lost insert.

| Option | Verdict |
| --- | --- |
| A delete event for each lost insert | Impossible: only the consumer knows the keys |
| A `reset` event: drop the partition, and take a snapshot | A consumer that ignores the new event is silently wrong, and each would need the key-to-partition function |
| Refuse every position from before a rebuild | Right, but all consumers would copy everything after a rebuild that lost nothing |
| **Refuse a position whose cursor ends inside a lost range** | Built |

The test is exact because of W3: a consumer gets no version that its cursor does not cover, and a cursor
leaves the range only by a skip, which is checked first. A consumer at a surviving site is normally not
refused. The check is made when a pull is answered, not when it arrives, because the rebuild's end may be
applied in between. A leader whose own cursor is in the range serves no feed until its copy.

`backup` answers the refusal with a full increment in the same directory. A new directory would have needed an
operator, and the older increments are still right for their times: they hold the only copy of the lost writes.

The simulator's consumer had two exemptions for lost inserts. Both are gone.

## A cluster that was created again accepts its predecessor's tokens (F9)

The cluster ID was a hash of the name. Feed positions also named the issuing site's log, which a rebuild
replaces. Session tokens, export checkpoints and `restore --resume` had only the hash.

| Option | Verdict |
| --- | --- |
| An ID in the configuration file | The case in question is a cluster created again from the same file |
| Name the logs of all sites in a position | Fails once all were rebuilt, and does nothing for tokens |
| A random ID in partition 0, spread to the nodes and stored by them | A second protocol and a second stored value; every session would depend on partition 0 |
| **The random ID of site 0's first queue, in every partition's membership** | Built |

All partitions get the same number without talking to each other, and a rebuilt site learns it with the rest of
the membership. It costs 8 bytes per log entry, and one more one-way delay at a cluster's first start.

The price is that a node does not know the ID at its start, although its front ends connect to it then, and
`site rebuild` must connect to a site that has no data. So the ID travels in the topology, and the client sends
no record operation before it has one. A session that began earlier takes the ID with its first result. Making
`connect` wait was simpler, but only with a timeout after which it goes on without the ID.

## Rebuilds raise versions into the next generation

Rebuild n adds n × 10^9, so 45 rebuilds of a site passed 10^12. A check in `restore` cannot work: clients may
hold versions from after the backup. A rebuild is now refused if first versions would pass half of the
generation, which allows 31. The other half is for writes, and is not checked: a key that takes 22,000 writes
every second would need 263 days.

## A replaced leader overstates the watermark (W4)

An idle leader does not notice that it was fenced, and kept reporting "nothing new up to now" while its successor
committed. While reading the code I found a second case: a site that is being rebuilt reported its new, empty log
with the present time.

| Option | Verdict |
| --- | --- |
| Report the clock only under a lease | An idle leader holds none, so the watermark would stand still |
| A barrier per poll at every site | 20 entries/s per partition and consumer |
| A barrier each second, always | Idle logs would grow, and use up the feed's retention |
| **A barrier each second while any site is pulled** | Built: a flag in the site status |

The watermark is now about a second behind, and `backup` and `watch --until-current` wait that much longer. On an
otherwise idle cluster, a running consumer costs one entry per second and partition, which counts 1 KiB of retention.

The simulator had checked the watermark only for progress. It now compares every watermark with every commit.
My first script expected the watermark to stand still, and failed: the barrier makes the old leader notice
the fence, lead again and deliver the write, after which the watermark rightly moves.

## Evidence

Each fix was removed again, to see its tests fail. Without the refusal and the barrier, the scripts failed, and so did
9 of 5,000 seeds that all lose sites: 4 on a lost insert and 5 on the watermark. None of the 1,000 fixed seeds did, which
is why the scripts exist. With the fixes, all 5,000 passed, and 84 of them restarted a refused consumer.

`check --scenario feed-rebuild` is new: a consumer and a backup get writes that are then lost with their site. One run each, with
`--duration 10 --rate 300`, on a busy machine:

| Build | Sites | Acknowledged writes lost | Result |
| --- | --- | --- | --- |
| Without the refusal | 3 | 248 | 92 violations: keys that the consumer or the backup had, and the store lacked |
| With it | 3; 5 | 165; 3,983 | None. The consumer at a surviving site was not refused |

`feed-resume`, `site-rebuild` and `storage-rebuild` passed again at three sites, and `backup-restore` at five.

## A fifth fault, found by the planted bugs

A tenth seed of that run stopped a replica: "mutation 27 has version 5, but its record has version 0". The planted
changes could not cause that; they had only shifted the schedule. A site that had lost its storage disks was exporting its
log, and took an ordinary copy meanwhile. Its other empty replica then skipped the log too, led, and resumed that copy (S3)
after pages that lay in the skipped entries. Its cursor claimed records that it lacked. The copy had no use, since the
rebuild copies everything again, so an exporting site now takes none. `RebuildScenarioTest` scripts the case.

## The benchmark on such clusters

`bench` keeps a key's versions in ints, so that a row is one cache line, and refused raised versions. Longs would double
the row. Taking versions modulo 10^9 would miss a read from before a rebuild. Each row now has, in spare bits of its flags,
the index of its base: the multiple of 10^9 that the initial scan found. At 30,000 operations/s, alternating on a busy machine,
the generator used 0.405, 0.436 and 0.409 cores before, and 0.438, 0.435 and 0.406 after.

It then ran with no violation on a cluster of two sites that had been restored, and again after a rebuild. In that test I
stopped the whole cluster with SIGTERM before wiping one site, and the rebuild lost all of that site's writes, which were under
two minutes old. A stop takes no checkpoint, so it forgets imports by reference as a crash does (`site-rebuild.md`).

## The other warnings in the documents

| Warning | Result |
| --- | --- |
| "Run `verify` only after" the other sites have copied a rebuild. The background verifier cannot, and would report a lost insert or a reissued version as damage | Fixed: a record whose origin's rebuild only the other replica has counts as lag |
| "A line may be cut short" by a crash of `watch`. With `>>`, the next run's first event joined that line, and a reader that skips invalid lines lost it | Fixed: `watch` first ends the line |
| `restore` does not know of restores from other directories | Left. No cluster outlives a restore to keep that record. Tokens and positions are now refused anyway; a version is not |
| A position covers what `watch` has written to a pipe, not what the reader has processed | Left: a pipe has no acknowledgement |
| A destroyed site's old nodes must not run again | Left: until they hear from another site they are a site that is cut off, which F6 lets write |
