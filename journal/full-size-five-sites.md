# 400 million records at five sites

## Questions

One machine cannot hold the data, and [the run in the target's shape](target-shape.md) had a tenth of it.

1. Do 400 million records load into five sites within 30 minutes?
2. Does `peak.toml` run for 10 minutes at 2,150,000 operations/s with at most 0.01% errors, flat lag and a clean audit?
3. Is the local read p99 within three times that of a bare exchange?

Five copies are 2.4 TB, and a machine has 24 GB. So the smallest cluster has 30 storage nodes a site, with one replica.
