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

- The temporary lookup needs the new parent's lock. If the application holds it, as in a rename of that name, the application gets a [placeholder](404-rename-with-two-winners.md), and the
  dentry moves afterwards. At first the attempt ended after 1 s, and the directory got a second node ID.

- That change caused bugs [421](421-placeholder-fails-calls.md) and [422](422-temporary-name-stays.md).
- If a directory has a second node ID, the GETATTR before `..` moves the first one to a temporary name beside it.

**Second attempt.** That left a wrong `..` after 1 s of busy locks, and a second node ID whenever the lock was busy and the call unusual or the user unseen.

| Remainder | Fix |
|---|---|
| `flock` granted twice | A lock needs an open directory, and OPENDIR reaches the mount from any namespace. It waits up to 1 s, and then gives `ESTALE`, while another node ID of the directory is open. |
| A wrong `..` | The GETATTR waits up to 5 s, and then gives `ESTALE` instead of succeeding. If it belongs to the call that holds the locks, that error releases them. The first of two node IDs follows later moves too. |
| A temporary name | Each blocked lookup now defers the move, whether a user is known or not. The kernel repeats every path walk after `ESTALE` (`filename_lookup`), and that repetition waits at the LOOKUP of the parent. Behind a slow rename the mount drops the old dentry, after which an unused directory needs no lock. Renames pause for a move that has waited 50 ms. |
| A sealed tree kept its `..` for good | Its top directory is polled like an open file. |

`guards/moved_directories_under_load` moves three working directories for 20 s while two processes rename between their parents (Linux 7.3, 4 cores, one run each):

| Mount | Before | After |
|---|---|---|
| On the host | 47 wrong parents and 56 errors in 422 rounds | None in 528. An earlier run of nearly the same code had 3 errors in 247. |
| In a container | 336 locks granted twice and 1 wrong parent in 392 | None in 258 |

Three later runs had one `ESTALE` in 2,464 rounds. The script permits 3%.

**What failed.** A placeholder for the second attempt of an untraceable call gave `ESTALE` in 30% of the rounds: a rename checks a moved directory's permissions, and the mount cannot tell that
it is a rename. The mount's own walk also got placeholders, and took them for success. Counting any `ESTALE` of the last 30 s as a repetition by thread 0 gave a second node ID in most rounds.
Removing second node IDs altogether was rejected on paper: in a cut, one stalled rename would make unrelated cached directories unusable.

**The top directory of a sealed tree** had attributes without a timeout, so no request preceded its `..`, which lagged by a poll. They now get a timeout only under a lease on the root, which a rename recalls.
I had rejected that because each walk into a local copy would depend on the owner. That was wrong: a copy has a path pin on the root, which answers in a cut, and a rename must revoke it.
The price is one GETATTR per tree every 0.5 s, and that a cut-off site without a copy can no longer walk from the open top directory. Serving it anyway would keep the wrong `..` for a rename at a third site.
One file from each of 100 trees at another site, read by eight threads, took 0.365, 0.372 and 0.372 s at first, against 0.350, 0.364 and 0.350 s. Later passes took 15 to 25 ms, against 15 to 27 ms (Linux 7.3, three cores, alternating).

**What remains (open).**

- `getcwd` is late by up to one poll.
- A directory gets a second node ID if the mount sees no user and the locks are busy in both attempts, for 5 s, or for 1 s with the old parent's. An unseen user then sees the temporary name. `__d_unalias` (`fs/dcache.c`) only
  tries those locks, a directory has one dentry, and a name has one hashed dentry, so the alternatives are that name, `ENOENT` from `getcwd`, or a failed lookup for everybody. `TestTwoInodesOfADirectoryAreNeverOpenTogether` makes that state.
- A `rename` that walks `..` from an `O_PATH` descriptor, behind locks that stay busy for 1 s, still gets the old parent. Its GETATTR looks like that of a rename which has lost a race and has no repetition left.

**A lead that did not repeat.** In the 6.x source, `fuse_dentry_revalidate` unhashes a dentry after a refused LOOKUP, which detaches the mounts below it. Answering `ENOMEM` for names above a mount point was built.
On Linux 7.3 the unchanged program kept both the mount and `getcwd`, so that change only hid the cut's errno, and it was removed.

**Why `getcwd` has no exact fix.** The system call (`fs/d_path.c`) walks the dentries under RCU and calls no file system, and no timeout applies. It has two results: the dentries' path, or `ENOENT` once the dentry is unhashed.
The mount can move the dentry only after the rename has committed, when a third mount can already see the new name. Before the commit it can only unhash it, and would have to do so at each recall of
an ancestor and each end of a lease. That makes `getcwd` fail for a directory that has not moved, and detaches the mount points below it. On Linux 7.3, with the mount stopped by `SIGSTOP`, the other mount's rename returned, and 10 s later `getcwd` gave the old path in 25 µs. So a rename would have to wait for a paused mount without limit.
A rename could wait after its commit for all mounts that have the directory in use, which would hide the lag from the renaming process. That needs a lasting registration of every working directory, and was not built.

**Cost.** Calls that were answered wrongly now wait up to 5 s per attempt, or fail. One thread and one path walk for each moved directory that the kernel knows, and up to one scan of `/proc` a second. Not measured.

**Tests:** `TestDirectoryInUseFollowsARemoteMove`, `TestDirectoryInUseFollowsAMoveWhoseNameIsFirstUsedUnderTheLock`, and the others in `test/relocation_test.go`. `guards/getcwd_lags_remote_move` is an expected failure.
