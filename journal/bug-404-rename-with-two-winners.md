# Bug 404: two renames of one file both succeeded

**Found by** the independent testers of histories and of mobility (models). Two mounts claimed one job with `rename("todo/job", "doing/job")`, and
both got 0. One of two exchanges had no effect.

**Cause.** The loser's kernel resolved the source before the winner's commit and the target after it. Both were one inode, so `vfs_rename` took them
for hard links and sent no request. `Volume.Rename` had the same flaw on a retry.

**Fix.** A LOOKUP does not give a thread an inode that it may hold under another name, unless the inode has both links at once. A thread
may hold the name that it looked up last, and any name whose timeout had not ended when the kernel sent the request. A pause of the mount moves that time back.

- The first time, the reply is `ESTALE`, and the kernel repeats the call. An error for an existing dentry only makes it look the name up again, so that case takes two.
- The kernel repeats a call only once, and `beginMutation` often uses that up. In a repetition the mount knows both names. It answers the target
  with what the source names by now, without a timeout. The kernel then fails with `ENOENT` or `EEXIST`, or sends its RENAME.

**Rejected.** `ESTALE` for every inode that the kernel has under a vanished name: an `open` below a renamed directory of a renamed file would get it twice. A second node ID
would give the file a second page cache. Holding back the recall until the lookup ends can deadlock with a transaction's intent.
`/proc/TID/syscall` does not say whether a lookup is that of the source or of the target, so it only exempts the calls that are no rename.

**What failed first.** Loops of exchanges at two mounts kept the right parity, but about one call in 200 returned `ESTALE`. The first `ESTALE` can fall on the lookup of the source, which
reverses the pair. And the mount's record of dentries missed that the kernel moves a directory's dentry, so `access` got two.

**What remains.** Threads that the mount cannot identify, as when it runs in a container, count as holding each name that any of them has looked up in the last 250 ms. A rename that stalls for longer between its two lookups is missed there, and so is one onto an existing name (bug 417).

**Cost.** One map update per lookup. Not measured. **Test:** `TestRenameIsNotTakenForOneOfHardLinks`.
