# Bug 226: two concurrent `node add` commands took one number

**Found by** the independent tester of the operator's tools (a model). One of them was refused, and so was each repetition.

**Cause.** Both read the cluster file before either had replaced it.

**Fix.** A command that replaces the file holds an `flock` on it from before its read. After taking the lock, it checks that the path still names that file.
I did not lock the directory, because a node locks its data directory for its whole run. With two copies of the file, the check of [bug 147](147-removal-hits-other-member.md) names the remedy.

**Cost.** A command waits for one that is still removing a member.

**Tests** (Linux 7.3.0-fc-v892): `TestClusterFileIsLockedUntilItsReplacement`, and `operator/concurrent_node_adds_share_number`, which fails without the fix.
