# 701: a refused or timed-out change destroyed a later save

**Found by** the independent testers of the clients and of the leads (models). After a `Remove` or `rename` with an unknown outcome, the same client saved the path again.
The save succeeded, and its bytes were in the unlinked or renamed file.

**Cause.** A mount's floor rejects an abandoned mutation only once a *later mutation* of the same fragment is logged. A lookup is no mutation. So the order could be: lookup (old entry),
abandoned `unlink`, `AcquireWrite` of the old inode. A rename that named no target also passed the floor of the file that had got that name since.

**Fix.** The session lists the fragments and names of each abandoned mutation (`holder/settle.go`). No lease answers for those names. A read of one first sends `Settle`, an operation that only raises the floor.
After its reply the old mutation is applied, prepared (and the read waits for its intent), or rejected for good. Opens and lookups of a file settle it likewise. The timers and `Close` settle
the rest, so that a paused gateway cannot deliver the request long after the heal.

In a cut, a remote directory cannot be settled, but its path pin still leads to the site's own files. The file is settled instead, which stops every mutation that names it.

**Mistake.** At first a lookup settled only a file. The independent tester of this fix (a model) showed a timed-out `Chmod` of a directory that took effect after the next `Stat`
(`clients/timed_out_chmod_of_directory_arrives_late`). A lookup now settles a directory too, unless its owner is cut off.

**Rejected.**
- Keeping the name locked until the reply: a refused request has none.
- Letting `Settle` wait for intents. An unrelated intent of a cut-off coordinator would then block the name. The read already waits for the right one.
- `CommitWrite.confirm_sequence` as the barrier: it recalls leases, so it waits for cut-off readers.
- Checking the floor of a rename's implicit target: the mount's own concurrent write of that file would refuse a healthy rename.
- Settling before each read of an open file: the abandoned mutation's recall can wait for that read.

**Cost.** One log entry per fragment of an abandoned mutation, and one round trip for the first lookup that precedes the timer.

**Tests.** `holder/settle_test.go` and `TestEndedContextLosesNoSave`; `clients/timed_out_call_undoes_later_save`, `leads/refused_unlink_destroys_later_save` and `leads/refused_rename_replaces_later_save`.
