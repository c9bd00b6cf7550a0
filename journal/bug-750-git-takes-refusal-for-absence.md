# Bug 750: other Git commands take a refused path for a missing one (open)

**Found by** the independent tester of the fix of [742](bug-742-git-gc-in-cut.md) (a model).

**Cause.** As in 742. `git push --mirror` deletes the branches that it cannot list, or sends their older packed values, which `git fetch` gets too. `git clean -d` does not see a nested repository's `.git`.
The check of 742 also misses an object directory outside the repository, which its path does not connect to the mark (`guards/git_prune_check_gaps`).

**No fix was built.** The check of 742 refuses a removal in the same repository. Here the result goes to another repository, which may be on another machine, or the removed files have ordinary names.
An untried lead is to fail each later open in a repository by a process whose listing of its refs was refused.

**Test** (Linux 7.3.0-fc-v892): `guards/git_takes_refused_refs_for_absent`, an expected failure.
