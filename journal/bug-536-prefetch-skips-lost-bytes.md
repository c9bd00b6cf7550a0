# Bug 536: `prefetch --wait` succeeded without the bytes of a removed site (fixed in part)

**Found by** the independent tester of the operator's fixes (a model). After `site remove`, the command printed "is cached", and reads gave `EIO` (Linux 7.3.0-fc-v892).

**Cause.** `prefetch` took each missing extent for one that a change of its file had freed.

**Fix.** It reads the inode again, and fails with `EIO` if that still has the extent.

**Cost.** One request to the owner for each missing extent. The command stops at the first lost one, so the intact files of an incomplete tree need `--files-from`.

**What remains.** Two answers of "not found" still count as a loss while the node that caches the extent is down, so a read gives `EIO` until its return. [533](bug-533-repair-misses-cache-of-stopped-node.md) says why the search does not wait for that node.
From reading the code: the last pass of `prefetch`, which looks for evictions, still skips an extent that has gone missing since its copy. No fix was tried for either.

**Tests.** `operator/prefetch_succeeds_without_bytes_of_removed_site`, whose `--errno` shows the `EIO`, and `TestPrefetchSkipsFreedExtents`.
