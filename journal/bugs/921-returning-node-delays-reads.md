# 921. A node's return delays reads more than it did

State: open

Found by a model tester's [alternating runs](../time-in-0.3.0.md#a-regression-at-a-nodes-return).

**How it shows.** At 330,000 operations/s on two nodes, the read p99 at a killed node's return is 151 to 696 ms on `4c4b4b45`, against 56 to 75 ms on `764f0600`. One run of three refused 100,821 requests. No answer was wrong.

**Cause.** Not bisected. The surviving node is [saturated](../admission.md) while it also sends the backlog. Earlier builds had single runs with 326 and 590 ms.

It is a matter of speed, so a benchmark shows it, and no test.
