# 843: a site's loss undid a removal, and moved a tree to /lost+found

**Found** by an independent tester, a model: `u17_site_remove_undoes_returned_removal.py` and `u10_renamed_backup_lands_in_lost_and_found.py` in `test/bugs/finds/backup`.

**Causes.**

1. A coordinator replied while only its own log had the decision. The recovery aborts what no remaining site has committed. Most renames were safe only because they wait for a pin.
2. A site replaced the pin of a renamed directory before it had pinned the new ancestors, and so had no whole path for one round trip per level.

**Fixes.**

1. Each mutation that changes a fragment at another site returns only when one such site has committed it, or is unreachable. A duplicate waits too.
   If the caller's site is one, the reply carries the commit, and that site logs it before it answers its mount.
2. The revoked pin, which keeps the old path, stays until the new ancestors are pinned.

The second fix exposed a failure of `fsck --repair` in 2 of 4 runs. The site with the revoked pin had cached its failed search for the owner for 1 s, and refused the new one with that.
The search for a removed site's sealed root is no longer cached before the repair ends.

**What remains.** A call still returns if its site is cut off after the decision. The caller is then at the lost site, or has no reply.
A file or directory that a remaining site owns takes its new name before that site pins the path, so it can still reach `/lost+found` if the call had not returned.
Pinning before the prepare was not built: the coordinator may then be revoking the same pins.

**Tests.** `TestReturnedRemovalSurvivesLossOfCoordinator`, `TestRenamedDirectoryHasEitherPathAfterLossOfOwner` and `TestRepairRestoresCopyWithRevokedPin`, each with a mutant.

**Cost.** Median `unlink` in ms, in three runs on shared cores. london owns the directory and tokyo the file, and all round trips take 100 ms.

| Caller | Before | After |
|---|---|---|
| london | 219, 222, 221 | 324, 330, 328 |
| vancouver | 319, 326, 327 | 431, 427, 427 |
| tokyo | 319, 319, 329 | 319, 324, 335 |

A rename that replaces another site's file pays the same round trip, unless it already waits for a pin. Before format 5, a caller at the file's site pays it too.
