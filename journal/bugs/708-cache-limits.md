# 708: caches exceeded their limits

**Found by** the independent tester of the clients (a model): 145 MiB for a metadata cache of 4, and 684 MiB for 20 block caches of 1.

**Cause.** The lease cache did not count extended attributes, links or locks, and the predictor kept the same inodes. A read pinned 32 runs of 1 MiB whatever the limit, and the frame pool kept its peak.

**Fix.** The cache counts those lists, and the predictor drops the attributes. A read pins no more than the cache's size. Free frames beyond a quarter of it (at least 2 MiB) return to the kernel.
With pages above 16 KiB they stay, because `madvise` would round up and discard the neighbouring frames.

**Cost.** With a cache below 32 MiB, a large read has fewer requests in flight. Not measured.

**Tests.** `TestCacheCountsTheListsOfAnInode`, `TestLargeReadsLeaveNoMoreMemoryThanTheLimit`; both scripts of 708. `TestVectorKeepsItsBytesDuringEviction` now counts the returned frames as free.
