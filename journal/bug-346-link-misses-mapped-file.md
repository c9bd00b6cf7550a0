# 346: `link` rarely gives `ENOENT` beside a mapping (open)

**Found by** the fixer of 345, in 2 of 48 short runs on four busy cores, one of them before that fix (Linux 7.3.0-fc-v892). Each run linked and unlinked 18 mapped files while another mount appended.

**Cause**, traced in part. A `stat` takes no lock. If it is answered between an `unlink` and the kernel's subtraction, the kernel stores the count 1, lowers it to 0, and refuses a `link`. The fix of 408 covers only the mount's own lookups.
With the unlinking thread at idle priority beside a busy process, `statx` with `AT_STATX_DONT_SYNC` showed the count 0 after 362 of 376 removals beside `fstat`, and after 0 of 131 beside only a mapping and remote appends.

No `link` failed in those runs, because its lookup, or the permission check of `fs.protected_hardlinks`, stores the right count. One through a descriptor of a set-user-ID file has neither, and fails in `link_misses_file_beside_stat.py`.
The first case probably needs two races: the `open` of the mapping process stores the count, and a recall makes the kernel ignore the correction. That was not reproduced; `link_misses_file_beside_first_fault.py` has its load, and mostly passes.

**No fix was tried.** A reply to `stat` cannot carry one more link, since the caller sees it. Making the kernel ignore those replies also discards concurrent ones with a new size or mode, and no request tells when the subtraction has happened.
