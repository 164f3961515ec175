# The first run of the multi-host script

## Question

The script, the bulk load in shares, queue groups and the audit by digests have only run as local processes. Do they work together on separate machines, across a power loss and a cut?
A fault in any of them would waste a cluster of the target's shape, so the smallest cluster that has them all comes first.

## The run

`0d40d6af` on 27 virtual machines with 78 cores, for 6 minutes: three sites, each with two storage nodes of 5 cores and two groups of three queue nodes, and three generators. Round trips between the sites were 60 to 85 ms.
There were 12 partitions and 3 million records, with a third of them in a node's cache. The network is a tunnel in user space, and hosts stole 13% from the median storage machine and up to 39% from others.

| Phase | Limit, s | Half; 90%; last, s | Storage machines: computing; sending; waiting; stolen |
| --- | --- | --- | --- |
| Bulk load in three shares, 90,000 rows/s | 12 | 33.2; 33.5; 33.5 | 24%; 26%; 34%; 12% |
| Scan before the run | 1.2 | 5.6; 6.5; 6.5 | 8%; 9%; 69%; 7% |
| `peak.toml` at 210,000/s | 190 | 190.1; 190.2; 190.2 | 17%; 30%; 39%; 13% |
| Audit by digests | 8.3 | 11.8; 11.8; 11.8 | 30%; 9%; 54%; 5% |

The limits use the script's default speeds, which were not measured. Every step worked at its first attempt, **no answer was wrong**, and all six replicas had the expected digests.

| Period | Result |
| --- | --- |
| 20 s without a fault or an error | Local read 12 ms at the median and 35 at p99; the bare exchange 5.8 and 24 |
| Power loss of a storage node, restarted after 10 s | Ready 15 s later. **98,000 requests failed** until 30 s after that |
| A cut of 45 s; 464,000 messages behind | No copy. The site's two nodes were current after 2 and 16 s |

## What it found

- **Refusals without a fault.** In two intervals of 20 s, 2.6% and 1.4% of the requests were refused as overloaded, although no storage machine averaged over 63% CPU. The limit is 0.01%.
  In both, the bare exchange's p99 was above 70 ms. A node of the third site counted as [slow](slow-machines.md) during the first, and had recovered 10 s before the second. Whether the host's pauses, cold caches or the [latency windows](admission.md) refused them was not measured.
- **The slow-node rule fires on stolen time.** Nodes handed over at least four times in five minutes, for stalls of 2 to 7 ms, and returned after 14 to 97 s. The third site's two nodes were each slow in turn.
- One record did not follow four consecutive writes from one site. I did not check whether that was during the cut.

The first two come before a larger run.
