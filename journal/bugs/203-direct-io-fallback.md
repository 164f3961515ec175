# 203. The journal falls back to the page cache after any error

State: refuted

A model tester (queue) suspected from reading that `DirectIo.openForWriting` weakens durability if a transient error makes it open a segment without `O_DIRECT`.

Durability does not depend on that flag. `JournalSegment.write` calls `fdatasync` after every batch on either kind of channel, and a failed write or sync stops the node before it acknowledges anything.
The fallback is the normal mode on tmpfs, ZFS and FUSE, and affects one file until it is replaced. This was checked by reading only, and nothing was changed.
