# 82. A power loss undid `identity remove`

State: fixed

Found by a model tester from public reports of other systems. The removed token was accepted again, and `audit.log` lacked the removal.

**Cause.** `SecurityDirectory.writeFile` synced the file, but not its directory. Nothing synced the audit log.

**Fix.** It uses `DurableFiles`, and each audit line is synced. The only other rename without `DurableFiles` outside the queue is that of an export's checkpoint, whose loss only repeats work. It costs a few syncs per command.

**Test.** `SecurityDirectoryTest.replacedFileAndItsNewDirectoryAreSynced` reads the JVM's own record of syncs, and failed before. On a loop device, the token now gets 401 after the power loss.
