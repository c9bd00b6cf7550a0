# Bug 618: `link` gave `ENOENT` for an existing file after a link that met its move

**Found by** the independent tester of the core (a model), with no fault, after 10 to 184 links.

**Cause.** The file arrived at the coordinator's shard after that had made it a participant. The reply then had its stored inode, which lacked the unresolved intent. The kernel kept the old link count, and the next `unlink` lowered it to 0.

**Fix.** A reply omits each fragment that has an intent of the same mutation, as it omits those of other owners. The mount reads it, which waits for the decision. That costs one request in this race.

The script also showed that the second fix of [613](613-walk-misses-renamed-file.md) failed `move --wait` for a program that keeps linking within one directory. Such a link no longer counts.

**Tests.** `TestReplyToLinkDuringMoveHasNoOutdatedInode`, `history/link_during_move_reports_file_missing`.
