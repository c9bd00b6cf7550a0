# 342: `rsync --sparse --preallocate` added a zero byte

**Found by** the independent tester of the clients (a model), without a fault. rsync exited with 0, and each file of an odd size was one byte too long.

**Cause.** rsync allocates one byte too many, and truncates only if `st_blocks` shows that. `fallocate` made a hole, which has no blocks.

**Fix.** While a file is open, its mount counts the ranges of `fallocate`. Storing them in the inode would change the format for space that is not reserved.

**Cost.** One lookup in a table for each `stat` of a sparse file. Not measured.

**Test.** `rsync_preallocate_appends_zero_byte.py`.

**A truncation** left that count, so a later hole had blocks. The mount's own truncations now lower it (the case "truncation ends an allocation" in `volume_test.go`). After another mount's, `st_blocks` can be too high until the last `close`.
Other mounts and later opens do not count the range. That is documented, and agrees with the promise that `fallocate` reserves nothing.

**A related lead, refuted.** `st_blocks` of sparse files makes no copy lose bytes. `cp --sparse=auto` and `always`, `tar -S` with both methods of detection, and `rsync -S` copied 60 files correctly from two sites.
Those had up to 400 ranges, some unsaved or stored through a mapping (Linux 7.3.0-fc-v892).
