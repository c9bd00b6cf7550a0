# Bug 122: `site accept-disks` skipped the added nodes

**Found by** the independent tester of operations (a model). After a restore with an emptied founder, `status` omitted the added nodes, and the command failed however often it was repeated.

**Cause.** The empty node answered from the initial site map. The fix of [bug 216](216-remedy-discards-only-copy.md) takes a leader's map, but no node led yet.

**Fix.** A node with the initial map asks all nodes of its cluster file, and reports the newest map that any of them has.

**Cost.** Its answer takes 2 s if one of those is silent.

**Tests.** `TestEmptyFounderOfALeaderlessSiteReportsTheAddedNodes`, and the script `operator/accept_disks_skips_added_nodes`.
