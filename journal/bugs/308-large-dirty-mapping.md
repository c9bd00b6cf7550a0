# 308: a large dirty mapping was stale, and lost its stores

**Found by** the independent tester of the mount (a model): at a recall, at the mount's own `ftruncate`, and in a cut.

**Cause.** The mount allowed two million pages, but kept the clean content of 16,384. It read the others again at their write-back, which outlasted the lease, failed in a cut, or found other bytes. Stores above the queue's limit were also given up at the first refusal.

**Fix.** Each filled page has its copy, and the checksums are gone. At 16,384 pages the kernel writes back and drops those of the largest file, and READ requests wait meanwhile. They also wait while the queue is above its limit, and a write-back is never given up for that.
One READ waits at most 1 s, because write-backs can be queued behind it. The reviewer's 65,536 pages were not taken, since a recall writes back one page per request and must end within the lease.

**Cost.** Mappings of files that are open for reading and writing keep 64 MiB in the page cache, in all. Larger ones are read again, from the mount's block cache if it has them. Overwriting 256 MiB through a mapping took 5.5 to 6.5 s, against 2.3 to 6.5 s before (three alternating runs on a loaded machine).

**Tests.** `TestStoreIntoAPageAboveTheLimitSurvivesAnotherMountsWrite` and `TestStoresAboveTheQueueLimitDelayReadsAndSurviveACut` replace the two cases that expected these losses.

**Superseded** by [whole dirty pages](../whole-dirty-pages.md), which has no limit of 64 MiB, and so no test of that limit.
