# Bug 750, in part: other Git commands took a refused path for a missing one

**Found by** the independent tester of the fix of [742](742-git-gc-in-cut.md) (a model).

**Cause.** As in 742. `git push --mirror` deleted the branches that it could not list, or sent their older packed values, which `git fetch` got too. `git clean -d` did not see a nested repository's `.git`, or a `.gitignore`.
The check of 742 also missed an object directory outside the repository, which its path does not connect to the mark.

**Fix** (`fusefs/gitrefs.go`, `gitprune.go`). After each listing of loose refs, Git calls `stat` on `packed-refs`, and opens it if it has changed. An error of that open is fatal (2.39.5 and the development branch).
So that name gets no timeout, and a Git process whose listing was refused finds a [placeholder](404-rename-with-two-winners.md) there, which it cannot open. It exits with "couldn't read packed-refs: No route to host".
After any refusal, `git clean` can remove no file, and `git prune` and `git repack` no object in any directory. The marks belong to one process whose command line is Git's, and end with it.

**Rejected.**

| Design | Why not |
|---|---|
| Fail each later open in the repository | Git may open nothing more before it reports its refs. |
| Fail the `stat` of `packed-refs` | If that file was missing, Git takes any error for "unchanged". |
| Count each refusal below `refs` | A commit looks for a tag named `HEAD`, and would fail without `refs/tags`. |
| Wait for the heal, or send a signal | The first breaks the limit of 5 s. The second names no cause, and needs the right to send it. |
| Mark smbd, or all callers outside the PID namespace | A lasting mark would fail nearly every Git command after the heal ([751](751-git-guard-outlasts-heal.md)), and another process could consume a single one. |

**A regression**, found by a developer (a model) who ran the script under load. To list `refs/replace`, nearly each command calls `stat` on all entries of `refs`, so a commit failed without `refs/tags`.
A faster run had passed, probably because that directory still had a path pin. Such a refusal no longer counts for the everyday commands that need no other listing. `git log` can then omit a decoration.
The first guess, a race in reading the caller's system call, was wrong.

**Gaps**, found by the independent tester of this fix (a model). `git clean` was not marked if its repository is outside the mount, and still removed directories. `git reset --hard` used the enclosing repository after a refused `HEAD`,
and took a refused branch for an empty one. `git stash` deleted its ref after a refused reflog. Those refusals now set the same mark (`guards/git_deletes_after_unguarded_refusal`), for which the mount must be able to read the caller's path.
That tester also found a regression: below any directory with the name `refs`, each refusal counted as one in a listing (`guards/git_commit_fails_beside_unrelated_ref`).
Another one (a model) found the same for a work tree's own `refs`, more commands that need no tags, and that a revision `:/text` needs all refs (`clients/git_refs_check_fails_unrelated_commands`).

**What remains.** Git ignores errors in many functions, and these checks cover only the known cases. They cannot stop it from using an enclosing repository outside the mount. The mount cannot recognise Git behind Samba or outside its PID namespace, because those requests name no process of their own. If a repository has no `packed-refs`, and its own directory becomes unreachable
during a listing, no lookup reaches the placeholder. That case follows from Git's source, and was not reproduced.

**Cost.** While one ref is unreachable, each command that lists the refs fails, such as a push or fetch of another branch. Without an entry of `refs` itself, so does each command that `omitsRefsEntry` does not know. One LOOKUP per use of `packed-refs`. After a mount's first refusal, two reads of `/proc` for that, and two per removal. Not measured.

**Tests** (Linux 7.3.0-fc-v892): `TestGitCannotOpenPackedRefsAfterRefusedListing`, `TestGitCleanCannotRemoveAfterRefusal`, `guards/git_prune_check_gaps` and `guards/git_takes_refused_refs_for_absent`,
whose first 11 cases all failed before. With `--container`, it is an expected failure.

**Also open; no fix was tried.** The tester of the last changes (a model) showed two wrong answers of traceable callers on Linux 7.3.0: `git stash list` is empty without `refs/stash`, and
`git commit --fixup=:/TEXT` selects an older commit without a ref file directly in `refs/`. `guards/git_commit_searches_partial_refs` is the expected failure.

## Termination replaces the placeholder

The placeholder could not stop Git in a repository without `packed-refs`, or from using an enclosing repository outside the mount. A default mount runs as root, so the
reason against a signal no longer holds. At the refusal that used to set the mark, the mount now sends that thread `SIGTERM` before the reply, and logs the command and the path.
Git's handler removes its lock files. A process that ignores or blocks the signal gets `SIGKILL`. That removes the placeholder, the check of `git clean`, and one LOOKUP for each use of `packed-refs`.
The thread waits for the reply, so its ID cannot be reused, and no pidfd is needed.

Three refusals were added: of `refs/stash` in `git stash`, of an entry of `refs` in a commit whose option has `:/TEXT`, and any in `git prune` or `git pack-objects --all`, whose objects can be outside the mount.

| Too wide at first | Found by | Rule now |
|---|---|---|
| A refused library path ended `git pack-objects` | `guards/git_shallow_fetch_corrupts_clone --search-path` | Only after the process has opened a repository |
| `git merge` runs `git stash create`, which needs no stash | `clients/git_refs_check_fails_unrelated_commands --stash` | Not for `create` |

`--allow-untraceable-callers` now implies `--on-unreachable=wait`, which also ends the untraceable cases of [430](../README.md#bugs). The scripts of those cases pass `refuse` explicitly.

**Cost.** The user sees "Terminated", and the cause only in the mount's log. The mount needs `CAP_KILL`. A mount with the flag no longer refuses reads within 5 s, unless it is told to.

**What remains.** Samba and other implementations of Git. A Git that has inherited an ignored `SIGTERM` and has since installed its handler survives, because that handler restores the inherited action.

**Tests.** `TestGitIsTerminatedAtMisleadingRefusal`, `TestUntraceableCallersWaitForAHealByDefault`, and `guards/git_commit_searches_partial_refs`, which now passes. No script runs a real Git with a linked `objects` or an enclosing repository on the local disk.

**A regression**, found by the independent tester of this change (a model). The kernel discards `SIGTERM` for the first process of a PID namespace, which no signal mask shows, so `docker run IMAGE git clean` deleted files again.
Such a process now gets `SIGKILL` (`TestGitIsKilledAsTheFirstProcessOfAContainer`, `finds/clients/git_as_container_init_survives_termination`).
The same tester found that a refused search for `.git` ended commands that use no repository, such as `git config --global`. Those are exempt (`finds/clients/git_without_repository_is_terminated_in_cut`).
