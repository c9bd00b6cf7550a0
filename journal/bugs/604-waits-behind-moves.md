# 604: saves and renames waited behind a move

**Found by** the independent tester of mobility (a model): saves of 10 to 46 s, and a rename of 22 s.

**Saves.** A commit's copy waited for the same memory budget as all moved extents. The fix of 602 gave each class its own.

**Renames.** After a failed release, a large directory refuses new transactions until its next one, but that attempt went to the end of the channel's queue. It now goes to the head.
Starting to drain only at the head, as suggested, would have stalled the channel for the intents instead.

**Tests.** `mobility/remote_save_waits_for_migration_budget` and `mobility/large_directory_move_blocks_renames`. `TestRenameOutOfLargeDirectoryDoesNotWaitForOtherMoves` shows the second in Go.
