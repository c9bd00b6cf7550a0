# 334: reading a mapping moved its directory

**Found by** the independent tester of the fixes of the mount (a model). It is a regression of [321](321-stores-after-munmap.md). One byte was read through a descriptor with `O_RDWR`,
the directory and its files moved to the reader's site, and a cut then refused the site that had written them (Linux 7.3.0-fc-v793).

**Cause.** The page fault acquires the write lease, which placement counted as a save.

**Fix.** That acquisition has the flag `is_for_pages`, and counts nothing. A commit of stores counts as before.

**Cost.** One field in the log of format 3. A program that writes only through a mapping pulls its directory later.

**Tests.** `TestWriteLeaseForAPageFaultPullsNothing`, and `page_fault_pulls_directory.py`.
