# Bug 952: a truncated sparse file is exempt from byte quotas (open)

**Found by** an independent tester (a model). After `truncate -s 1T` and `truncate -s 0`, 129 MiB passed a limit of 1 MiB.

**Cause.** The fix of 860 lets a file regain its largest size, holes included.

**Options, none built.** A bound by the stored bytes cuts off the overwrite of a sparse file with equal content. An expiry empties the output of a program that truncates first and writes hours later, and repeated truncations renew it.
Both trade a loss for a quota. A user can also extend a file to 1 TiB below the limit and fill it afterwards, though `usage` shows that.

**Test.** `test/bugs/finds/admin/truncated_sparse_file_ends_quota.py`, which fails.
