# Bug 751: the check of Git's pruning outlasts the heal for callers that share an identity (open)

**Found by** the independent tester of the fix of [742](742-git-gc-in-cut.md) (a model). On a mount in a container, `git worktree remove` failed after an unrelated refusal and the heal.

**Cause.** The mount cannot tell whether the refused process has ended, so the mark lasts until the next `git gc`. It is a cost of that fix, and loses nothing.

**A failed attempt** (Linux 7.3.0-fc-v892). The mark of thread 0 ended at the next open of `HEAD` or `config`, with which each new Git process begins. This script then passed, but `guards/git_prunes_after_refusal --container`
damaged three of its eight repositories, because Git and its children open those files again between the refusal and the removal. It was undone.

**Rejected on paper.** Ending a work tree's mark at the next open of its `gitdir` would let another process end it between a refusal and the removal.

**Test** (Linux 7.3.0-fc-v892): `guards/git_shallow_fetch_corrupts_clone`, which may fail only with that symptom.

## The checks now require proof of the program

Three more false errors had the same cause. A Python cache with a file `config` could not remove its objects after any refusal. On a mount in its own PID namespace, one refused `stat` failed later `rm` and `rsync` processes,
and a polling process failed another's SQLite transactions. Git failed beside an unreachable directory `refs` of its work tree.

| Question | Before | Now |
|---|---|---|
| Is the caller Git? | Any process that opened `HEAD` or `config`; `argv[0]` for the other checks | The name of `/proc/PID/exe` is `git` or `git-*`, or `smbd` for the check of pruning |
| Whose refusal counts? | Its own, any child's, and for thread 0 everybody's | Its own, and for Git that of a Git child, which `repack` needs. Never that of thread 0, also for SQLite. |
| Is a directory a repository? | `HEAD` or `config` was opened in it | The same, unless it is proved to lack `HEAD` |
| Is a refused `refs` Git's? | Yes, unless an ancestor had that name | Only if its parent is such a repository |

`comm` would need no further read, but a script named `git-cache` has it too, and any program can set it.

**Cost.** Callers outside the PID namespace lose these checks (`guards/git_prunes_after_refusal --container` is now an expected failure of 750), and so do libgit2 and JGit. Such callers need `--allow-untraceable-callers`.
This bug remains only for smbd, which stands for all programs of one client. An open of `HEAD` or `config` by another program reads one link of `/proc` instead of two files, and its removals read none until Git or smbd was refused.
In alternating runs on 3 busy cores, an open and close of `config` took 210, 196 and 231 µs before, and 183, 139 and 162 µs after. 15 commits and a `git gc` took 2.5, 2.5 and 4.1 s, and 2.6, 2.5 and 2.8 s.

**Tests:** `TestGitCannotPruneAfterRefusal`, `TestRefusedRefsOfWorkTreeIsNoListing`, `TestRefusalOfUntraceableCallerFailsNoSQLiteRead`.
