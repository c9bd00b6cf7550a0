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

**What remains.** The temporary lookup needs the new parent's lock. If the application holds it exclusively, as in a rename of that name, the attempt ends after 1 s and the directory
gets a second node ID as before. `getcwd` is late by up to one poll, and can show the temporary name for an instant.

**Cost.** One thread and one path walk for each moved directory that the kernel knows, and up to one scan of `/proc` a second. Not measured.

**Test:** `TestDirectoryInUseFollowsARemoteMove`.
