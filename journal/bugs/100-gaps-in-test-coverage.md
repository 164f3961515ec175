# 100. Gaps in the coverage of the tests

State: partly fixed

A review of the tests found these gaps.

| Gap | State |
| --- | --- |
| No test covered the fixed race of `SegmentPool.delete`, which lost entries | Fixed: `SegmentPoolTest.keepsTheFileOfASpareThatIsCreatedDuringADeletion` |
| CI ran 7 of the 47 fault scenarios, and neither `storage-node-death` nor `site-cut-off` | Fixed: `CheckOutagesTest` adds those two, so CI has the brief's three failures. The other 38 do not fit its time |
| 11 of 32 planted bugs of the purge were never found ([tombstone purge](../tombstone-purge.md)) | Open. They were not planted again |
| No test covers two safety rules of takeovers: K9 while the successor logs a rejoin, and K4 during a second fence ([site takeover](../site-takeover.md#planted-bugs)) | Open. No test was attempted |
| No copy of a full-size standby was audited | Open. Not run |
