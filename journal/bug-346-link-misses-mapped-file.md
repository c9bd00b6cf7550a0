# 346: `link` rarely gives `ENOENT` beside a mapping (open)

**Found by** the fixer of 345, in 2 of 48 short runs on four busy cores, one of them before that fix (Linux 7.3.0-fc-v892). Each run linked and unlinked 18 mapped files while another mount appended.

**Cause**, not traced. Probably the kernel's link count reaches 0, as in 408.

No fix was tried, for lack of time. `link_misses_file_beside_first_fault.py` has that load, and mostly passes.
