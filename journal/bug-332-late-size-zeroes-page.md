# 332: a store replaced a saved append with zeros

**Found by** the fixer of 321, with mapped stores and faults in the workload `mixed`: one zeroed append, and one `sendfile` with zeros, in 58,793 linearized operations (Linux 7.3.0-fc-v793).
The independent tester of the core (a model) found it too, before 321, with `link` and with `chown` beside another mount's appends.

**Cause.** A thread that stores a new size calls `truncate_pagecache`, which waits for a READ of the last page and then zeroes it beyond that size. The mount therefore lowers the size of an open file only with its own lookups, whose end it knows.
Two other replies did it too: a LOOKUP with new permissions, which the kernel must not ignore, and a LINK. If another mount extended the file while the READ waited, the new bytes were zeroed, and a write-back took those zeros for stores.
[321](bug-321-stores-after-munmap.md) made that likely, since a READ now waits behind other writers. That the two cases of the run had this cause is inferred: each followed a remote change of permissions or ran beside such changes.

**Fix.** Both replies repeat the kernel's size, with no timeout, as that of a `chmod` does.

**What failed.** A first test passed without the fix, because the mount lets the kernel ignore a new mode until the timeout of the old one has ended.

**What remains.** If the mount's own lookup fails, as after an unmount or while the root is unreachable, a GETATTR lowers the size instead. That follows from the code, and was not seen.

**Cost.** The next permission check or `stat` sends a GETATTR.

**Tests.** `TestReplyWithAnInodeZeroesNoBytesOfALaterFill`. `link_overwrites_saved_append_with_zeros.py` zeroed 292 bytes before the fix, 1,518 with `--chown`, and none after.
`link_zeroes_appended_bytes_in_mapping.py` missed 61 appends before, and none after. A second run of `mixed` had no wrong result in 60,582 operations. A script with timed calls did not hit the race.
