# 181. A copy page with several hot keys exceeds the message limit

State: fixed

From a model tester's lead (replicas). It was reproduced on a real store, not on running nodes.

**How it showed.** Four records with 250,000 recent write IDs each made one page of 20 MB for an empty standby. A message has at most 16 MiB, and each repetition of the request would get the same page while the keys stayed hot.

**Cause.** A scan in file order is bounded by the size of its records, and `PageScan.addFileRecords` added all of them with their write IDs.

**Fix.** If one scan's copies exceed 8 MiB, the file order ends there. The pass in key order sends the rest, and can end a page after any record.

**Cost.** The rest of such a copy needs a disk read for each uncached record.

**Test.** `StoredPartitionTest.pageInFileOrderWithHotKeysFitsInOneMessage`.
