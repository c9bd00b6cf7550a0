# Bug 726: a server-side copy read under another owner's lock

**Found by** the independent tester of the connectors (a model), with no fault.

**Cause.** `smbd` queries the locks and then calls `copy_file_range`. That reads through the page cache, where the check of [bug 712](712-samba-write-under-lock.md) does not apply.

**Fix.** `packaging/samba/copy.c` copies each chunk with `pread` and `pwrite`.

**What failed first.** The tester's script passed with the old module on a loaded machine. Its targets are now remote, which puts a round trip between the query and the copy.

**Cost.** That of a read and a write for each chunk of at most 1 MiB.

**Test.** `clients/samba_copy_passes_granted_lock`. On Linux 7.3.0, the previous module fails it with 11 wrong copies in each of two runs.
