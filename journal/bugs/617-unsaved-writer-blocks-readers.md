# Bug 617: a mount that could not save its bytes blocked every user of the file

**Found by** the independent tester of the core (a model). With two nodes of an extent set down at tokyo, a mount there appended to a file of vancouver. `stat`, `cat` and `ls -l` at vancouver hung for 700 s, until a node returned.

**Cause.** The fix of [602](602-save-waits-for-move.md) never fences a mount that answers. This one answered each probe, kept its bytes and retried for ever.

**Fix.** The answer to a request for a release has the number of the mount's refused commits of that file. Once it has grown, and the owner has been asking for 3 s, the waiting calls get `EHOSTUNREACH`.
The mount keeps its lease and its bytes. The owner stops asking a second after the last call, so that a later pause of the mount fences nothing.

| Option | Why not |
|---|---|
| Fence after 3 s of refusals | It discards returned writes of a live mount. |
| Report the outcome of the latest commit | A refusal from a cut that has just ended would refuse the owner's own site. |
| Report only the commit that the request starts | It can queue behind a retry, so the refusal would take two timeouts. |

**Cost.** The file is unavailable at its owner's site, too, until the writer can save or is killed.

**Tests.** `TestWaitForWriterWithRefusedCommitsIsRefused`, `TestReleaseRequestCountsRefusedCommits`, `storage/unsaved_writer_blocks_readers`.

## Open: the refusal

A read must return the writes that have returned, and only the writer's memory has them. So the owner can wait, refuse, or discard them, and the first and the last were the bugs above.

Serving them from that memory without a save is wrong too: if the mount then dies, a later read returns older bytes than an earlier one.

**Not tried.** The mount could store its bytes at another site. That needs extent writes across sites, which no node accepts, with their own space checks and garbage collection.
The owner's execution of small writes is no substitute, since it takes at most 64 KiB and needs a file without a write lease. So this refusal has neither a failed attempt nor a proof.

**Test.** `storage/unsaved_writer_blocks_readers --success` is an expected failure.
