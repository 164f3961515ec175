# Comparing replicas under writes

## The problem

`bench` and `check` compared replicas only after the traffic had stopped. A production cluster never
stops, and its replicas always differ by the writes under way, for 20 minutes if a site is cut off.
Disk checksums do not help against a wrong record that was stored correctly.

## Telling lag from a difference

| Option | Verdict |
| --- | --- |
| A marker in the log, at which each replica hashes its state | Sites merge the origins' streams in different orders, so no position is common to them. The store has no snapshots either |
| Hashes per slot, kept up to date on each write | Work on the write path, and a hash that is updated from the mutations misses a record that changed on disk |
| Hashes per slot, computed by a scan | At 150,000 writes/s each slot changes nine times a second, so nearly all would mismatch and be fetched by key anyway |
| Read a mismatching key again until a timeout | Any timeout is shorter than some cut, which then raises a false alarm |
| **Use the cursor** | Chosen. None of the others was built |

A record names the mutation that produced it. If a replica's cursor, read before its scan, covers the
mutation of another replica's newer copy, it has applied that mutation and its older copy is wrong.
Equal versions must be equal bytes (P8). Everything else is lag. The rule has no timeout, and the
servers need only one flag on the scan that they already had: 25 bytes in place of each record.

Keys are read again, up to three times, only to learn more: when a conflict has no majority yet, or
when one replica was alone at its version. My first design read every lagging key again, which would
have taken hours behind a site that is millions of writes behind.

## Where it runs

A thread in each storage node would need no setup. It would also need client connections from every
node to every other site, through a proxy that the client does not support, and would share the heap
that serves requests. `verify --interval` is instead a process of its own with a metrics file. The
costs: the operator must enable it, and all digests pass through one host (about 50 bytes per key and
replica, so 10 MB/s at the default rate with ten replicas).

## Repair

A repair reuses the path for a corrupt store: delete it, and copy from the site's leader. Copying one
record would be cheaper, but copies keep the higher version and so cannot replace an equal one, and a
replica with one inexplicable record deserves no trust for the rest. The node deletes its store only
once it has stopped and sees another leader, so two operators cannot delete both replicas. A site whose
replicas are all wrong cannot be repaired this way.

## One comparison

The fault check's audit now calls the verifier, and its own checksums are gone. The benchmark shares
the scan, but keeps its comparison with the acknowledged writes, because it also audits other stores,
whose scans have no order and no cursor.

The shared scan had asked for 1,000 records per page. The server sends up to 1 MiB whatever the count,
so for small records the client discarded most of each page and requested it again. It now keeps all.

## Results

All on a 32-core machine with a load average of 50 to 190 from other work, so times are indicative.

`bin/lineal check --scenario altered-record --duration 1 --rate 500` flips one bit of one record in a
stopped leader's store, through the store's own code. It verifies at up to 100,000 keys/s.

| Further options | Replicas | Healthy | Altered | After the repair |
| --- | --- | --- | --- | --- |
| `--sites 2` | 4 | 0 of 1,005,866 keys differ, 31 lag; 11.3 s | That key and node only; 10.6 s | 0 differ |
| `--set storage.threads=1` | 10 | 0 of 1,014,136 keys differ, 84 lag; 25.3 s | That key and node only; 12.9 s | 0 differ |

The rebuilds of 500,000 records took 9 and 13 s, and the longest pause of writes was 258 ms. With one of
two sites cut off, `verify` counted exactly the five keys written since as lagging, and passed. With a
node stopped, it ended as `INCOMPLETE`. I did not measure what a pass costs other requests, or a pass
over data larger than the cache.
