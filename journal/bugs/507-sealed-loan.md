# Bug 507: `seal` made a loan permanent

**Found by** the independent tester of sealing (a model). After a remote `chmod -R` and `seal`, the tree was lost with a site that stored none of its bytes.

**Cause.** The sealed root was created at the borrower of its source.

**Fix.** Loans are removed.

**Test.** `TestRemoteAttributeChangesLeaveFilesWithTheirExtents`; `sealing/seal_after_remote_chmod_belongs_to_borrower`.

[Bug 603](603-loans-without-bytes.md) has the shared design, the rejected options and the cost.
