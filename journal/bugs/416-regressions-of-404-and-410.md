# Bugs 416 to 418: regressions of the fixes of 404 and 410

**Found by** the independent tester of those fixes (a model).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 416 | `rename` gave `ESTALE` on a single mount. | A thread's last lookup survived from its previous call, so another process's rename looked like a torn lookup. A shared record decided whether the kernel would absorb the error. | A mutation of this mount in the directory proves that the call has ended. A thread's second rejection of a name always counts as the one that repeats the call. |
| 417 | A mount in a container gave `ENOENT` or `ESTALE` for a file that was replaced by a rename. | All callers are thread 0, and shared one record of repetitions. | Thread 0 gets no substitute, and `ESTALE` only once per name and only if the kernel has no dentry for it. That still covers the claim of a job. It gives up the exchange and the rename onto an existing name. |
| 418 | `mv` and `rmdir` took 1 s per directory that another mount had moved. | The relocation waited for a lock that the caller held. | Outside `open`, `stat` and `chdir`, only a directory that is in use is relocated. |
| 410 | A directory with two node IDs followed no later move. | Relocation required a single node. | It follows the newest. |

The [second fix of 404](404-rename-with-two-winners.md) has replaced the mechanism behind 416 and 417.

**Tests:** `TestRenamesOfOneMountGiveNoStaleError` for 416, which failed 3 of 3 runs on the first fix of 404, and `TestUnknownThreadsFindAFileThatIsBeingReplaced` for 417. Both are races. `TestUnusedMovedDirectoriesDelayNoRenameAndFollowTheNextMove` covers 418 and 410.
