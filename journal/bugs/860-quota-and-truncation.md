# Bug 860: a quota emptied an overwritten file, and refused truncations

**Found by** an independent tester (a model). An overwrite of equal size that began below the limit left 0 bytes. At the limit, SQLite could not truncate its journal, and then not even read.

**Cause.** The leader compared a commit with the truncated size. Refusing truncations at the limit only narrowed that window.

**Fix.** From format 5, a file that shrinks records `regainable_size`, and no quota refuses growth up to it. Each truncation is admitted. The mount adds two things:
before it discards a refused buffer, it commits the prefix that fits; and a truncation first commits a refused buffer without the bytes that it removes, which a database's rollback needs.

**Options.** A permitted size in the write lease ends when an idle lease is released after 5 s. Admitting all of a lease that has truncated would let any user exceed the quota without a bound.

**Cost.** Up to 10 bytes in the inode of a truncated file. A tree can exceed its quota by what its files regain. Larger overwrites first lost the old content; see [quota-overwrites.md](../quota-overwrites.md).

**Test.** `TestTruncatedFileRegainsItsSizeAtAQuota`.
