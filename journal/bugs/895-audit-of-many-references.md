# 895: the audit of a much-copied extent stalled its shard

**Found** by an independent tester, a model: `removal_of_copied_file_stalls_shard.py` and `removal_of_protected_tree_stalls_shard.py` in `test/bugs/finds/recovery`.
Removing a file with 8,000 copies hung its shard for over 9 minutes, and took the leader to 23 GiB.

**Cause.** Each copy sent a hint for the same extent. For each of up to 512 equal claims of a request, the leader read all references without a yield, and started a task per holder.

**Fix.** `reference_audit.go` handles each extent once per request. It asks the holders in pages of 1, 2, 4 and up to 512, yields between them, and stops at the first that keeps the extent.
One request at a time scans the long pages of an extent, and a scan ends once its sender has stopped repeating the request. Equal hints are delivered once.

**Rejected.** Starting each scan at the first holder would never remove the references of deleted holders behind a lasting one. A scan now starts after the last keeper.

**Tests.** `TestAuditOfACopiedExtentEndsAtTheFirstHolderThatKeepsIt`, `TestEqualHintsAreDeliveredOnce`.

**Cost.** Freeing an extent with N dead references takes about log2(N) + N/512 sequential rounds instead of one.
