# 315: the mount wrote into the buffer of a `pread` that had returned

**Found by** the independent tester of the fix of bug 302 (a model), which caused it.

**Cause.** The mount took the call in which a thread waits for the origin of its READ. An asynchronous READ matched a later `pread` of the same range, which returned while the mount was still copying. I had seen that case and dismissed it as contrived.

**Fix.** The requests that match a thread's call hold one mutex of that thread until their reply, so the call cannot return during a copy. A request copies only if no later one of its thread has held that mutex, and reads the call again under it.
`O_DIRECT` in the request cannot tell the two kinds apart: Linux 7.3 sends asynchronous requests without it.

**Second mistake.** The next independent tester (a model) showed that a `pread` through the page cache takes no such mutex: one of a sealed file, or with `--cached-reads`. The mount now copies only for a call
whose descriptor always reads directly. An `O_DIRECT` read of the others into a shared mapping has an unknown destination (bug 302).

**Test.** The scripts `mount_overwrites_buffer_after_read.py` and `mount_overwrites_buffer_after_cached_read.py`. It has no deterministic Go test.
