# 304. The login example accepted a wrong password that was not UTF-8

State: fixed

Found by a model tester of the clients. After a sign-up with `password=%E4%F6%FC`, as a Latin-1 form sends it, `%E9%E8%E0` logged in.

**Cause.** `URLDecoder` replaces each invalid byte by U+FFFD, so both became the same text. It is the mistake of [bug 41](041-unpaired-surrogate.md).

**Fix.** The example refuses a parameter with that character. It costs nothing else.

**Test.** A request in the example's README, which `.ci/test-installation` runs.
