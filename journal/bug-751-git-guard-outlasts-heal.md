# Bug 751: the check of Git's pruning outlasts the heal for callers that share an identity (open)

**Found by** the independent tester of the fix of [742](bug-742-git-gc-in-cut.md) (a model). On a mount in a container, `git worktree remove` failed after an unrelated refusal and the heal.

**Cause.** The mount cannot tell whether the refused process has ended, so the mark lasts until the next `git gc`. It is a cost of that fix, and loses nothing.

**Rejected on paper.** Ending a work tree's mark at the next open of its `gitdir` would let another process end it between a refusal and the removal.

**Test** (Linux 7.3.0-fc-v892): `guards/git_shallow_fetch_corrupts_clone`, which may fail only with that symptom.
