# 983: a silent mount lost an open file after its own `roamfs rm -r`

**Found** by an independent tester, a model: `test/bugs/finds/backup/tree_removal_drops_open_file.py`. It was a gap in the fix of bug 886.

**Cause.** The command removes files in batches and under another mount ID, so no hold was logged.

**Fix.** It removes each file that its mount has open by a mutation of its own, whose `open_file_mount` names that mount as the holder.
Sending it under that mount's ID would have recalled none of its leases, and left the name in its kernel.

**What remains.** A file with only an `O_PATH` descriptor has no hold until the mount is asked about it.

**Test.** `TestTreeRemovalLeavesAHoldOnAnOpenFile`. **Cost.** One request and up to two log entries per open file, and one lookup in memory per other file.
