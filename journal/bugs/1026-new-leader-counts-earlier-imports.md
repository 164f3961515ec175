# 1026. A handover during a catch-up makes the site refuse writes

State: open

Found in a run on separate machines. It is a remainder of [bug 995](995-catch-up-refuses-local-writes.md).

**How it shows.** A node of a returning site handed its six partitions over during the catch-up. From 2 s later, 45,570 writes were refused with `QUEUE_FULL` in 35 s. The simulator shows the same.
It needs queue disks that hold less than `queue.max_size` for each site, and ends once the site has sent its backlog.

**Cause.** The log does not record the size of its imports, so a new leader counts those of its predecessor towards the limit of [bug 260](260-full-sites-wait-for-each-other.md).

**Next step.** Record the total size of the imports in each entry and checkpoint, beside the logged bytes. That changes both formats.
An estimate from the sequences would miss copies. Dropping the limit while another site has no backlog would let this site's own writes exceed the space that the others keep for them.

**Test.** `ReturningSiteScenarioTest.importsOfAnEarlierLeaderDoNotCountTowardsTheBacklogLimit` is expected to fail.
