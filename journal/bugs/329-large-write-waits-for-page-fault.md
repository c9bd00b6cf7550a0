# 329: a large write and a page fault of its file waited for each other

**Found by** the independent tester of the mount's fixes (a model), with no fault. While another mount called `stat`, a write of 16 MiB beside page faults took 4.9 s, and one from a mapping of the same file was short after 2 s. An append took 12 to 21 s in about one round of 100, and once 120 s.

**Cause.** Two fixes met. The release of a write lease first stops all fills of pages ([bug 321](321-stores-after-munmap.md)), and then waits for the end of a split write ([bug 313](313-old-pages-during-write.md)). That write's next part waited for a page.

**Fix.** A release waits for the write before it stops the fills. A write that may be split does not begin under a lease whose release has: it finishes that release, and takes the next lease.

**Tests** (Linux 7.3.0). `TestLargeWriteFromAMappingOfItsFileIsWhole` fails without the fix. The longest write of `large_write_beside_page_fault_stalls.py` now takes 0.33 s, and `write_from_own_mapping_stalls.py` passes. The longest of 570 rounds of `large_append_beside_page_fault_hangs.py` took 1.8 s.
