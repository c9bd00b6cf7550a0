# Bug 428: a valid rename of a former ancestor gave EINVAL

**Found by** the independent tester of the clients (a model). A process was in `show/sequence/shot`. Another mount moved `sequence` out of `show`, and `mv /studio/show .` failed.

**Cause.** The kernel looks for a cycle in its own dentries, and a relative path revalidates none above its start.

**Fix** (`fusefs/ancestry.go`). The kernel always sends the LOOKUP of the target first. If an ancestor's attributes have expired, the mount reads the call from `/proc`. If that is a rename whose source has the
name of an ancestor, it checks the parents in between, and gives `ESTALE` until the dentry has moved.

**Rejected.** Checking the ancestors for each rename would add round trips to every save by a relative path. The LOOKUP of the source can be cached.

**What remains**, as part of [bug 410](410-moved-directory.md): an untraceable caller, and `ENOTEMPTY` for a rename onto a former ancestor that is empty. Both end with the next poll of a working directory.

**Cost.** One read of `/proc` for each LOOKUP below a directory whose attributes have expired. Not measured.

**Tests** (Linux 7.3): `TestFormerAncestorMovesIntoADirectoryInUse`; `clients/rename_fails_after_move_of_ancestor`.
