# Bug 532: restored names are not held

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A directory that `restore` added to a tree held at tokyo followed a save to london, and was unreadable at tokyo while london was down.

**Cause.** A fragment inherits a hold when it is created. `restore` and `unseal` create theirs below a draft, which has no parent.

**Fix.** The mount compares the snapshot with the target first. It creates each missing subtree with the hold of the directory that will get it, and moves it to that
directory's owner before it gets its name. A plain `unseal` inherits the hold of its parent if the mount's site owns that.

| Rejected | Why |
|---|---|
| The whole staged tree inherits the target's hold. | Subdirectories can have other holds, or none. |
| `restore` runs `hold` for each name. | That follows symbolic links, and needs write access to files that the user may restore without it. |
| `unseal` at another site inherits the hold too. | It creates the tree at the mount's site, where the hold would then keep it. A move afterwards could fail, and the command must take effect whole or not at all. Such a tree stays unheld. |

**Limit.** The holds are read before the draft is filled. A `hold` that runs meanwhile does not see the draft, and must be repeated, as after a rename into the tree.

**Cost.** `restore` inspects and lists each directory that both trees have, and waits for the moves if it runs at another site. `unseal` inspects its parent.

**Test.** `TestUnsealedAndRestoredTreesInheritHolds` and `operator/restore_ignores_hold` (Linux 7.3.0-fc-v892).

## Open: `unseal` at another site

**Attempt, undone.** After publishing the tree, `unseal` read its parent's hold again and ran `hold` on the tree. That also covers a `hold` that overlaps it. The script passed with `--remote-unseal`.

But a tree is unsealed in order to be written. When a program at the unsealing site began to append as soon as it could, `unseal` took 60.5 s and failed with `EBUSY` ([615](615-unused-write-lease.md)), although it had taken effect,
and the tree was not held. Moving the draft before its publication would avoid that, and was not built. Nothing was tried for a `restore` that overlaps a `hold`, and no script shows that case.
