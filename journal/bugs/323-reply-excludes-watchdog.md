# 323: an AIO read kept the watchdog from dropping dirty pages

**Found by** the independent tester of the fixes of 302 and 311 (a model). With six readers, `sendfile` served an overwritten page in 4 of 5 pauses (Linux 7.3.0-fc-v892).

**Cause.** The reply to a read with an unknown destination excludes the relay, so that no write-back falls between its check and the kernel's copy. A mount that was paused in between excluded it for the whole pause.

**Fix.** The kernel reads the length of that reply from the relay's shared memory. The watchdog sets it to 0, which `fuse_dev_do_write` rejects before it looks for the request, and waits until the replying thread is not runnable.
The reply has then been copied or never will be, and the mount checks the write-backs again. Ignoring the exclusion instead would lose the bytes of a read into a mapping.

**Cost.** None without a pause.

**Tests.** `TestWatchdogCancelsTheReplyThatExcludesIt`, and `asynchronous_reader_keeps_stale_pages_of_paused_mount.py`.
