# Bug 971: trash entries from before a seal did not follow a rename

**Found by** an independent tester (a model). After `seal staging` and `mv staging v1`, `trash list v1` was empty, and `restore --since` of the parent created `staging` again.

**Cause.** The entry of the replaced top had its link at the time of the seal, and did not name its successor.

**Fix.** A seal and an unseal each record the successor. A search loads all such entries, follows each chain to its end, and gives the first entry the link of the last. So the rest of the search is unchanged.

**Option.** An entry that hangs below its successor would need no load, but each step of listing, restoring and checking rights would have to pass through it.

**What remains.** Renames inside the unsealed tree are not followed. After the last successor's removal, the entries have the path of the seal again.

**Cost.** One entry for each unseal. Each trash command reads those of all trees that were sealed in place within the retention, and inspects their successors.

**Test.** `TestTrash/successors`.
