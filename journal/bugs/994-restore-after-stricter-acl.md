# Bug 994: `trash restore` was refused after a directory's ACL became stricter

**Found by** the independent tester of the fix of 970 (a model), of which it was a regression: `finds/admin/restore_refuses_after_acl_restriction`.

**Cause.** `MayAdmitMoreUsers` took each change of an ACL for an opening.

**Fix.** It compares the entries' effective bits for reading and searching. A removed entry counts if it had excluded a user from what the groups or the others get.

**Cost.** One comparison of two ACLs when they differ. Not measured.

**Tests.** `TestStricterACLAdmitsNoMoreUsers`, and `TestEachOpeningOfARandomACLIsFound`, which compares the result with the permission check.
