# Bug 602: a save waited for an unrelated move, and its mount was fenced

**Found by** the independent testers of mobility and of open leads (models). `close` of 200 KiB took 38 s behind a move of 240 MiB.
With a backlog of 5 minutes and a reader of the file, the owner fenced the live mount, and the file stayed empty.

**Causes.**
1. The first commit of a file hands it to the writer and waits for that. The handoff stood at the end of the link's queue.
2. `releaseTimeout` fenced a mount that answered every probe, while the same leader was working on its commit.
3. Found with the first: saves and moves shared a node's 64 MiB budget for staging, in order of arrival.

**Fix.** That handoff has no extents, so it passes both queues (`prioritizeMove`). If the file is already in a batch that copies
other files' bytes, or on its way to a third site, the commit does not wait, and stages its extents. `releaseTimeout` is gone.
Saves have their own budget.

Rejected: a timeout on the wait, which would add its length to each save during a move; and pausing `releaseTimeout` while a commit
is staged, because the mount may as well be waiting for its own site's disks, or for a commit at another shard.

**Cost.** A mount that answers but never releases, which would be a bug of the mount, now blocks other users of that file until it
is killed. A node may hold 64 MiB more. The save still waits for the release that is in flight, and its own: at most 16 MiB each.

**Tests.** `TestRemoteSaveDoesNotWaitForOtherMoves`, `TestAnsweringWriterIsNeverFenced`, `TestStageForSaveDoesNotWaitForMoves`, and the
scripts `mobility/save_waits_for_unrelated_move` (38 s before, 0.4 s after) and `leads/answering_mount_is_fenced_in_long_save`.
