# 920. A storage node ended without a message after its warm-up

State: open

Seen once, on `4c4b4b45`, in [a model tester's script](../reproduction-scripts.md#on-the-release).

**How it showed.** A standby of a new site warmed up, and became ready. The script then sent it `SIGSTOP`. Its ports closed 1.3 s after it had logged the end of the warm-up.
Its output had no error, and the kernel logged no crash or lack of memory. The other node kept serving. The script did not record the exit code, and nine other scripts were running.

**Cause.** Unknown. A signal from outside the product is not ruled out.

**Attempts.** The script passed three more times. No node ended in 184 first starts with that pause, of which one warmed up, or in 143 restarts that warmed up and were then paused.
There is no test, because nothing reproduces it.
