# Bug 410: a directory that another mount had moved kept its old parent

**Found** in the project's own tests, and reproduced by the independent testers of known limits, of histories and of the mount (models). `..` was the old
parent, so writes went there. A valid rename gave `EINVAL`. Two `flock` calls on the directory both succeeded.

**Cause.** A directory got a new node ID under each parent, because a lookup that moves a dentry fails with `ESTALE` unless the kernel gets the rename locks
at once. The old dentry never moved.

**Fix** (`fusefs/relocation.go`).

- When a LOOKUP finds a directory that the kernel has under another parent, the mount first looks up a temporary name in the new parent, answers with the old node
  ID, and repeats that after `ESTALE`. The real name would not do: the application's lookup of it is in progress, and the kernel makes a second one wait.
- The kernel checks search permission before it follows `..`. If that GETATTR shows another name than the kernel's, it waits while the mount looks up the current path.
- `getcwd` sends no request. After a recall of a directory, the mount reads the working directories from `/proc`, and polls them and their ancestors like open files.

- The temporary lookup needs the new parent's lock. If the application holds it, as in a rename of that name, the application gets a [placeholder](bug-404-rename-with-two-winners.md), and the
  dentry moves afterwards. At first the attempt ended after 1 s, and the directory got a second node ID.

- That change caused bugs [421](bug-421-placeholder-fails-calls.md) and [422](bug-422-temporary-name-stays.md).
- A directory still gets a second node ID if the lock is busy and the call is untraceable or an unusual one, or only processes that the mount cannot see are in it. The GETATTR before `..` now moves the first one
  to a temporary name beside the second, so `..` is right in a container too.

**What remains (open).** `getcwd` is late by up to one poll. In the first of two node IDs it shows the temporary name, and `flock` on one does not exclude the other: the kernel has two inodes, and cannot merge them.
`..` stays the old parent if the kernel's rename locks are busy for 1 s. An unbounded wait would deadlock, because the GETATTR may belong to the call that holds them.

**Why `getcwd` has no exact fix.** The system call (`fs/d_path.c`) walks the dentries under RCU and calls no file system, and no timeout applies. It has two results: the dentries' path, or `ENOENT` once the dentry is unhashed.
The mount can move the dentry only after the rename has committed, when a third mount can already see the new name. Before the commit it can only unhash it, and would have to do so at each recall of
an ancestor and each end of a lease. That makes `getcwd` fail for a directory that has not moved, and detaches the mount points below it. The script shows the old path on Linux 7.3.
A rename could wait after its commit for all mounts that have the directory in use, which would hide the lag from the renaming process. That needs a lasting registration of every working directory, and was not built.

**Cost.** One thread and one path walk for each moved directory that the kernel knows, and up to one scan of `/proc` a second. Not measured.

**Tests:** `TestDirectoryInUseFollowsARemoteMove`, `TestDirectoryInUseFollowsAMoveWhoseNameIsFirstUsedUnderTheLock`, `TestUnseenUserOfAMovedDirectoryGetsItsNewParent`. `guards/getcwd_lags_remote_move` is an expected failure.
