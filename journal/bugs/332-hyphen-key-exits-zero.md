# 332. A command with a key that starts with `-h` or `-V` does nothing, and exits with 0

State: fixed

Found by a model tester of the clients. `lineal delete -h3kQ9_zT1pLw`, whose key could be a base64url session ID, printed the help and deleted nothing. So did `set` and `get`.

**Cause.** picocli read the key as a cluster of short options. The first one asks for help or the version, which suppresses the error for the rest.

**Fix.** Short options cannot be clustered, so such a key is a usage error, like any other that starts with a hyphen. After `--` it is a key.

**Cost.** `-dDIRECTORY`, which no document shows, must be written `-d DIRECTORY`.

**Test.** `RecordCommandsTest.keyThatStartsLikeAShortOptionNeedsTheEndOfOptions`.
