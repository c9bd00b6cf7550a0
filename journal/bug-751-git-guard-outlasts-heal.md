# Bug 751: the check of Git's pruning outlasts the heal for callers that share an identity (open)

**Found by** the independent tester of the fix of [742](bug-742-git-gc-in-cut.md) (a model). On a mount in a container, `git worktree remove` failed after an unrelated refusal and the heal.

**Cause.** The mount cannot tell whether the refused process has ended, so the mark lasts until the next `git gc`. It is a cost of that fix, and loses nothing.

**A failed attempt** (Linux 7.3.0-fc-v892). The mark of thread 0 ended at the next open of `HEAD` or `config`, with which each new Git process begins. This script then passed, but `guards/git_prunes_after_refusal --container`
damaged three of its eight repositories, because Git and its children open those files again between the refusal and the removal. It was undone.

**Rejected on paper.** Ending a work tree's mark at the next open of its `gitdir` would let another process end it between a refusal and the removal.

**Test** (Linux 7.3.0-fc-v892): `guards/git_shallow_fetch_corrupts_clone`, which may fail only with that symptom.
