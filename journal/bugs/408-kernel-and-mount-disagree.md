# Bugs 408 and 409: calls acted on something else than the kernel had resolved

**Found by** the independent testers of histories, of mobility and of the mount (models).

| How it showed | Cause | Fix |
|---|---|---|
| After an `rmdir` that raced with a rotation, the rotated directory was empty on that mount. | RMDIR has only a name. The mount removed the new directory, and the kernel marked the old one as dead. | `rmdir` and a rename onto a directory give `ESTALE` if the kernel's directory has another name by now. The kernel repeats the call. |
| `link` gave `ENOENT` for an open file. | The kernel was made to ignore replies with a higher link count, and an `unlink` then lowered its own to 0. | A reply with a higher count than the kernel's is not ignored. |
| Creates and writes succeeded in a removed directory, and `close` failed. | A buffered create did not look at the directory's links. | It does. |
| `open(O_CREAT)` gave `ESTALE` when another mount made the name a symbolic link. | The kernel repeats a call once, and `beginMutation` had used that up. | `open(O_CREAT)` without `O_EXCL`, `rmdir` and a rename onto a directory keep the repetition. |

Giving the surviving directory a new node ID was rejected: the processes inside it would have kept the dead inode.

**Cost.** If one of those calls changes a name that the kernel has cached, other path walks through its directory wait for that one change. Not measured.

**Tests:** `TestRemovalKeepsToTheDirectoryThatTheKernelResolved`, `TestLinkFindsFileWhoseOtherLinkWasRemoved`, `TestCreateInRemovedDirectoryFails`,
`TestCreateFollowsSymlinkThatAnotherMountCreated`.

**A later case**, found by the independent tester of the clients (a model): on one mount, `link` gave `ENOENT` in 1 to 3% of its calls beside `ftruncate` and a mapping. The mount's own lookup of the size takes no lock, so the kernel could store
the count after an unlink and then subtract that unlink. Those lookups now carry one more link around an unlink, and other replies count as one too low, so that the next one is not ignored.
`TestLookupOfTheSizeDoesNotAnticipateAnUnlink` and `link_misses_file_beside_ftruncate.py` show it.
