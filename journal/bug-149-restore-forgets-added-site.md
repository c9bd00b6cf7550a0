# Bug 149: a restored cluster forgets a site that was added after the backup (open)

**Found by** the independent tester of the operator's tools (a model). The added site is `healthy`, and its mounts get `EHOSTUNREACH`. Only the link rows of `status` show the fault.

**Cause.** Neither the restored site maps nor the nodes' old cluster files have that site. With the new cluster file it works, and the manual now has that step.

**No fix was tried.** `status` should name the cause and the remedy.

**Test** (Linux 7.3.0-fc-v892): `operator/restore_forgets_added_site`, an expected failure.
