# Bug 311: the dirty pages of a paused mount outlasted their lease

**Found by** a measurement for [whole-dirty-pages.md](../whole-dirty-pages.md), by a model. With 110 MiB and four busy processes on four cores, a page was cached 3.2 s after another site's `close`.

**Cause.** The watchdog splits each range that takes 5 ms, to get past pages that are being read. Dirty pages made all ranges that slow. Its 2,048 threads then had nested ranges, and probably spent their time waking each other at the same pages.

**Fix** (`watchdog/drop.go`). While write-backs arrive, at most 128 parts are in progress. The others start when the relay has found no request in 20 polls.

`stress/dirty_pages_outlive_their_lease` prints the time from the drop of the last page to the end of that `close`. One run each, beside eight busy processes on four cores:

| Tried | Dirty | Margin |
|---|---|---|
| Before | 100 and 110 MiB | -1.11 and -2.38 s |
| The kernel's limit at 64 MiB instead of 256 | 28 and 45 MiB | -0.66 and -0.39 s. Scattered stores into 128 MiB fell from 141,000 to 13,000 a second. |
| Nice value -20 for the relay, and for the whole watchdog | 110 MiB | -3.21 and -2.22 s |
| **128 threads** | 15, 60, 110 and 240 MiB | 0.51, 0.39, 1.29 and 0.86 s |

**Cost.** A page behind more than about ten blocked reads can wait for the write-backs of other files. It is still a margin and no proof.

**Tests.** `TestDropUsesFewThreadsUntilTheWriteBacksEnd`, and that script.
