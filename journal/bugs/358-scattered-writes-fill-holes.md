# Bug 358: scattered small writes fill the holes between them

**Found by** the independent tester of the core (a model), on Linux 7.3.0. 2,237 single bytes at a stride of 60,000 take 126 MiB on each node. All bytes read correctly.

**Cause.** Above 64 small slices in 4 MiB, the mount rewrites the range from the first to the last, with its holes as zeros.

**Open; no fix was tried.** That rewrite bounds the slices of a file, and separate ranges cannot share one. Keeping both would take extents with holes, which is a new format.
`history/scattered_writes_fill_holes` is the expected failure.
