# Bug 139: running mounts refused the current disks after copies that never served

**Found by** a fixer (a model), with 24 clusters on 4 cores: `TestRandomStartsOnWrongDisks/seed=0` timed out while a running client read `/first-file`. No read was wrong.

**Cause.** Two nodes start on copies beside one admitted node. That node withdraws its admission only when it has agreed with both. Until then it could announce a history position that the original disks lack:

- As the leader of the site map group, it commits an advance with the first copy.
- It takes the history from the update of a copy that the copies have elected.

Mounts that had seen that position refused the originals as restored. I found both paths in the code, and did not trace which one the random test takes.

**Fix.** A copy ignores the Raft messages of admitted peers until it is admitted or accepted. A node that serves takes a history only from a peer that is admitted or has a current disk.
The announcer and `recordServedHistory` check the admission after they have read the history.

**Tests.** `TestUnadmittedCopyFormsNoMajorityWithAnAdmittedNode` and `TestAdmittedNodeAnnouncesNoRunOfUnadmittedCopies` fail without the fix. The order of the two reads has no test.
`operator/mount_refuses_disks_after_unadmitted_copy` shows the bug on real processes before the fix. Its first version started only one copy, which never got verified.
With 24 clusters on 4 cores and Linux 7.3.0, seed 0 failed in 3 of 48 runs before, and in 0 of 168 after.

**Cost.** If one node starts on a copy, and a second one stops between that copy's verification and its admission, the site has no quorum until the second returns or `site accept-disks` runs.
