# 211. `identity remove` by another user left a file that the nodes could not read

State: fixed

A model tester of the operator's tools suspected it from reading.

**How it showed.** Each change wrote a new file with mode 600, owned by whoever ran the command. After `sudo lineal identity remove`, a node of another user could not read `identities.toml`.
Such a node keeps the previous content, so the removed identity would go on working although the command succeeded. The same applied to certificates, and to a mode of 640.

**Fix.** `SecurityDirectory` gives the new file the owner, group and mode of the old one before the rename. If it may not, the command fails and the old file stays.

**Cost.** A user who may write the directory, but does not own a file and is not root, can no longer replace it.

**Test.** `SecurityDirectoryTest.replacedFileKeepsItsOwnerGroupAndMode`.
