# Bug 509: snapshots fail after a recovery

**Found by** the independent testers of sealing and of the operator's tools (models).

**How it showed.** Each `seal --as` above a restored tree failed with `invalid argument`.

**Cause.** The tree's manifest names the removed site for its extents, and the seal asked that site for references.

**Fix.** The new manifest names a site that has them: one with a complete copy, or else the owner, which has [salvaged](505-snapshot-bytes-freed.md) them. Always naming the draft's site
would copy the whole tree while the source is frozen, and exceed the seal's 5 minutes. If bytes are really lost, the error names the file, and the recovery's procedure says to remove it.

**Test.** `TestSnapshotOfARestoredTreeCopiesNothing`.
