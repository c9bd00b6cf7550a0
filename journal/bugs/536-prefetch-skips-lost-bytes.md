# Bug 536: `prefetch --wait` succeeded without the bytes of a removed site

**Found by** the independent tester of the operator's fixes (a model). After `site remove`, the command printed "is cached", and reads gave `EIO` (Linux 7.3.0-fc-v892).

**Cause.** `prefetch` took each missing extent for one that a change of its file had freed.

**Fix.** It reads the inode again, and fails with `EIO` if that still has the extent.

**Cost.** One request to the owner for each missing extent. The command stops at the first lost one, so the intact files of an incomplete tree need `--files-from`.

**Second fix.** Two answers of "not found" still counted as a loss while the node that cached the extent was down, so a read gave `EIO`. The search now has its own result for that, `ErrIncompleteSearch`,
which reads and `prefetch` report as `EHOSTUNREACH`. Staging still takes it for "not found", for the reason in [533](533-repair-misses-cache-of-stopped-node.md). That drops nothing: the file keeps its slices, and the next repair searches again.
The last pass of `prefetch`, which looks for evictions, now checks a missing extent against its file, like the first.

**Cost.** Bytes that are really lost also give `EHOSTUNREACH` while one of their possible cache nodes is down. The wire format has one more result code.

**Tests** (Linux 7.3.0-fc-v892). `operator/prefetch_succeeds_without_bytes_of_removed_site`, whose `--errno` showed the `EIO`, `TestSearchWithoutTheCacheNodeIsIncomplete` and `TestPrefetchSkipsFreedExtents`.
