# Bug 861: renames, links and snapshots bypassed a quota

**Found by** an independent tester (a model): 22 times the limit by each. A rename also moved a linked file's bytes to the tree of its other name.

**Cause.** The leader checked only creates and writes. A rename appended its link, and a file counts at its first.

**Fix.** At a reached limit, the leader refuses links and snapshots, and from format 5 each rename from another directory. It knows only that some quota above is reached, so the mount then
looks for a reached quota between the target and the common ancestor, and repeats the rename if there is none. From format 5 a renamed link keeps its position.

**Options.** Comparing the flags of the two directories refuses a rename within the tree while one flag lags. `EXDEV` for links between quotas would break `cp -al` between shows; below the limit, such a file counts only at its oldest name.

**Cost.** None below a limit, except that `RENAME_EXCHANGE` between directories reads their ancestors. At a limit, a rename between directories takes a second request and log entry.

**Test.** `TestQuotaRefusesEachAdditionAndNoRenameInsideItsTree`.
