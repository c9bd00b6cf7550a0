# Bug 421: calls failed after one completed rename at another mount

**Found by** the independent tester of the permission fixes (a model). While the new parent was busy, `cp` into a moved directory and `inotify_add_watch` gave `ESTALE`, and `link` gave `EINVAL`.

**Cause.** Each call got a [placeholder](404-rename-with-two-winners.md). The kernel does not repeat a call that fails on an `O_PATH` descriptor, nor `inotify_add_watch`. LINK names its source as a second node ID, which was taken for a fragment.

**Fix.** For a moved directory, only changes of the name get a placeholder. Calls that the kernel repeats get `ESTALE`, and the rest a second node ID. LINK gets `ESTALE` and is repeated.

**What failed.** `ESTALE` alone passed the script, but the regression test still got that error. With a relative path, the repetition sends no request before it takes the parent's lock again.
The mount now expires the parent's attributes, and holds the GETATTR of the repetition until the dentry has moved.

**Cost.** That call waits for the queued changes of the parent, for at most 1 s.

**Tests:** `TestMovedDirectoryIsUsableWhileItsParentIsLocked`, `TestLinkFromAPlaceholderIsRepeated`; `known/placeholder_fails_calls_after_one_rename`.
