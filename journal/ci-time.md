# The time of CI

`.ci/run` took 23 minutes on 32 cores and used 6 of them on average. The aim was 15, with every check kept.

| Stage | Time | Cause |
| --- | --- | --- |
| `lineal-cli` | 9:29 | Twelve classes, one after another, that mostly wait for their clusters |
| The modules before and after it | 8:18 | Maven tests a module before it compiles the next. About 3 minutes of that are static checks |
| The installation test | 4:40 | Two demos and four builds, after everything else |

| Option | Verdict |
| --- | --- |
| Share clusters between classes | No. Most classes kill nodes, change members or need other settings |
| Two lanes, each with half of the CPUs | No. A cluster sizes itself by its cores, and the five-site check would run its full traffic on 16 |
| The installation test beside the tests | No. Its demo uses up to 20 cores, and some tests require that no request fails |
| The installation test beside the compilation | Chosen, from 16 cores. It works in a clone, and the demo fails only on a wrong answer. The tests then compile nothing |
| One test JVM of `lineal-cli` per 10 cores | Chosen. Below 20 cores nothing changes |

Concurrent classes needed two changes. Every cluster pinned its threads to the first CPUs, so three would have
shared 12 of 32; `LINEAL_NO_PINNING` turns that off for these tests, and the demo and the later modules still
pin. And the search for free ports covered the fixed ports of three classes, so it now ends at 13,999.

With three JVMs, `lineal-cli` passed in both of two runs, in 4:08 and 5:25, on a machine that seven other jobs
kept at a load of 55 to 80. From the earlier run's times I expected 13 to 14 minutes for the whole. It took 19.5 on a busy host, with the
stock clients' test added; the installation test alone takes 7.

With the upgrade test and the sandbox scenarios, the tests alone took 14:10, of which `lineal-cli` had 7:08. From 32 cores, a second Maven run
now tests that module beside all the others. In one run at a load of over 20 they took 5:58 and 8:57. The longest chain is now
`lineal-queue`, `lineal-server` (3:06 each), `lineal-bench` and `lineal-acceptance`.
