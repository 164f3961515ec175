# 328. `site-cut-off` failed on a slow machine, because its cut ended before the trim

State: fixed

Found by a run of CI at a load average of about 150. It is an error of `lineal check`, not of the store.

**How it showed.** `CheckOutagesTest` failed with "expected an increase of completed_copies", and no violation. The returning site had replayed the log, and needed no copy.

**Cause.** The cut lasted 45 s, whatever was written. On a busy or small machine, that is less than the retention of 8 MiB.

**Fix.** After those 45 s, the cut lasts until another site retains less than half of what it has appended since the cut began, by the reports of all its leaders.
The scenario still requires a copy, and its other checks are unchanged. A model tester judged it as strict, by reading.

A first version waited for four fifths, and failed in 3 of 3 runs on a busy machine. The appended bytes include the entries' headers and the log's size does not, which probably ended that wait early.

**Cost.** In one run each, the cut lasted 58 s on 32 CPUs, and 127 s on four.

**Test.** `CheckOutagesTest` runs the scenario. On four CPUs, with `taskset`, it failed before the fix and passed after it; CI does not run it so.
