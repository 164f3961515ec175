# Jitter is not overload

## Problem

In [the first multi-host run](first-multihost-run.md), 1.4 to 2.6% of the requests were refused without a fault, and leaders moved for stalls of 2 to 7 ms.
