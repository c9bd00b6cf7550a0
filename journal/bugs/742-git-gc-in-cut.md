# Bug 742: `git gc` in a cut deleted pushed commits

**Found by** the independent tester of the clients (a model). Automatic placement had moved a directory of refs to the other site.

**Cause.** Git takes what it cannot read for absent, and prunes what only that refers to. Its source (2.39.5 and the development branch) ignores errors for a directory of refs,
a reflog, `worktrees`, a work tree's `gitdir` and its `.git`. A refused ref file lost its commit too. An error for `packed-refs` is fatal.

**Fix** (`fusefs/gitprune.go`). Each Git process first opens `HEAD` and `config`, which records it as a user of that directory. A refusal marks the repositories of the process and of its parent,
because `repack` removes what its child `pack-objects` has left out. A marked process cannot remove objects, packs or a work tree's metadata there, or replace the reflog of `HEAD`.
The mark outlasts the heal and ends with the process. smbd and the callers outside the mount's PID namespace never end, so a mark also ends when its process begins a new `git gc` or removes the repository.

**Rejected.**

| Design | Why not |
|---|---|
| Fail each removal of a process after a refusal | `rm -r`, a save by rename and Git's own lock files would fail on a site's own files. |
| Test at the removal whether the refs are reachable | The link can heal while `pack-objects` runs. |
| Mark the repository by the refused path | The refusal can be at an ancestor, or at a work tree anywhere. |
| End a mark at a listing of the repository | smbd lists a directory for each missing name. |
| Use the record of [411](411-sqlite-refused-journal.md) | That belongs to a thread and ends at its next write. Git writes a pack in between. The two share only `recordRefusal`. |

**What failed first.** With `--container`, nothing was pruned after the heal. A work tree's metadata has its own `HEAD`, whose mark no `gc` ended, and the resulting error counted as a new refusal.

The first fix also refused the rename to `shallow`. The independent tester of this fix (a model) found that `git fetch --depth` ignores that error, and corrupts its clone (`guards/git_shallow_fetch_corrupts_clone`).
The mount now refuses `shallow.lock`, which is fatal, and only to `git prune` or during a `gc`. A child's refusal before its first open, as in a search for libraries, no longer counts.
That tester also found that a refusal during `rm -r` marked a repository again after its `HEAD` was gone (`guards/removed_repository_stays_after_heal`).

**Limits.** The mount cannot refuse a removal in another file system, as of a local repository's metadata for a work tree in the mount; Git has `worktree lock` for that. Where callers share one identity,
a `git gc` that starts during another `git prune` or `git repack` of that repository ends its mark. The mount cannot know what other programs conclude from an error that they ignore.

**Cost.** One lookup in the table of dentries per open, and up to five per removal and rename. Up to three reads of `/proc` per refusal, and two per open of those two names and per pruned file. Not measured.
While another work tree is unreachable, `git worktree remove` removes the files and then fails.

**Tests** (Linux 7.3.0-fc-v892): `TestGitCannotPruneAfterRefusal`, `guards/git_gc_in_cut_deletes_pushed_commit`, and `guards/git_prunes_after_refusal`, whose eight cases all lost a commit before, also with `--container`.
