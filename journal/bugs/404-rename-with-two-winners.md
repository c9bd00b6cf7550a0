# Bug 404: two renames of one file both succeeded

**Found by** the independent testers of histories and of mobility (models). Two mounts claimed one job with `rename("todo/job", "doing/job")`, and
both got 0. One of two exchanges had no effect.

**Cause.** The loser's kernel resolved the source before the winner's commit and the target after it. Both were one inode, so `vfs_rename` took them
for hard links and sent no request. `Volume.Rename` had the same flaw on a retry.

**Fix** (`kernelcache/lookup.go`, `fusefs/placeholder.go`). A rename holds the exclusive lock of the target's directory during both lookups. So any other
request that the kernel sends under that lock proves that no rename into the directory is between them.

1. The mount records when it learns that a name of an inode is gone. Until it has a later proof for a directory, a LOOKUP there that finds the inode is suspect.
2. If `/proc` shows another system call than a rename, the reply is the real inode.
3. Otherwise the mount looks a random name up in that directory itself. The arrival of that request is the proof. `stat` and `open` hold the lock shared at most, so they pass this way.
4. If that thread blocks, the reply is a *placeholder*: a new node ID with the file's attributes. A rename or removal goes on with it, since its request has only names.
   Any other request on it gets `ESTALE`, and is itself the proof for the kernel's repetition of the call.

No time enters the decision. The wait for the probe only chooses between two replies that are both safe.

**What failed first.** The first fix answered `ESTALE`, tracked each thread's repetitions, and substituted the source's inode in the second attempt. It caused bugs
[416 and 417](416-regressions-of-404-and-410.md), because the kernel repeats a call only once and other errors use that up. It took a name for held during its timeout, or for 250 ms
if the mount could not see the thread, as in a container. There it gave up exchanges and renames onto an existing name: 8 of 300 racing exchanges had no effect (one run; now 0 of 300, one run).

**Rejected.**

| Option | Why not |
|---|---|
| `ESTALE` after a failed probe | A rename whose source and target were both renamed elsewhere would get it twice, without any race. |
| A placeholder without the probe | An `open` of a file that is replaced constantly gets it twice, and `O_PATH` gets a dead descriptor. |
| A notification as the probe | It needs the lock exclusively, so it waits for each ordinary lookup. |
| A working second node ID | The file would have a second page cache. |
| Holding back the recall until the lookup ends | It can deadlock with a transaction's intent, and a lookup may have no lease. |

**Errors that it can give.** A probe also blocks behind another thread that waits for the lock. If that happens in both attempts of an untraceable call, each time for a file that has just been renamed, the call gives `ESTALE`.

**Cost.** For an untraceable caller, or for a directory, one thread and one path walk after each series of remote renames in a directory. Not measured. The per-thread retry records and the pause detection are gone.

**Tests:** `TestRenameIsNotTakenForOneOfHardLinks`, `TestStalledRenameOfAnUnknownThreadHasItsEffect`, `TestUnknownThreadUsesFilesThatAnotherMountRenamed`; `guards/container_exchange_has_no_effect`.

**A regression** was [bug 421](421-placeholder-fails-calls.md).
