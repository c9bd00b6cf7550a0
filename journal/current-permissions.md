# Permission checks after a remote change

## Problem

At a remote site, an `open` that began after `setfacl`, or after a directory's `chmod`, had returned could get the result of the old permissions.
`test/bugs/clients/remote_open_uses_old_acl.py` has 40 processes, 150 ms from the owner, and no fault. It stops at the first wrong result.

## Causes

`fuse_permission` drops the inode's ACLs, sends a GETATTR, and then checks the inode, not the reply. `__get_acl` keeps an ACL unless it was dropped during its GETXATTR.

| Cause | Fix | Test |
|---|---|---|
| An older check caches the old ACL again while the newer one waits for its round trip. The mount dropped it from a goroutine, which raced with the reply. | The notification precedes the reply. | `TestCheckDoesNotUseAnACLThatWasCachedDuringItsRequest` |
| A GETXATTR is answered from the attributes that were sent last. Replies from the link can pass each other, so those could be the old ones. | Of two concurrent replies with different permissions, the one with the higher change time counts. | `TestLateReplyDoesNotRestoreAnOlderACL` |
| The kernel ignores a reply after any notification or stored reply since the request. The mount refreshed the inode only if one of four estimates predicted that, and none covered the notifications for expired names or ACLs. | A check with a new mode or owner always waits until the mount has seen it in the kernel's inode. | `TestCheckUsesANewModeAlthoughTheKernelIgnoresItsReply` |
| The refresh was a `chown`, which needs the directory's lock, and was abandoned when that was held. | It is a `statx` with `AT_STATX_FORCE_SYNC`, which needs no lock. The `chown` remains for an inode whose replies the kernel keeps ignoring, as during appends. | The script with `--directory` |

The causes are from the kernel's source and these tests. The script's failures were not attributed to them one by one.

The first guess was the first row alone. That would have made the third worse: the notification that drops the ACL makes the kernel ignore the mode in the same reply.

The `statx` caused a regression, which the run of all scripts found (`history/pending_unlink_keeps_old_mode`, 6 of 6 checks wrong). During an unlink, the mount makes the kernel ignore
the replies to `stat` ([346](bugs/346-link-misses-mapped-file.md)). It did that to its own, which also voided the reply of the waiting check, and the `chown` waited for the unlink. The mount's own
`stat` now counts as a permission check: its reply is stored, with the former link count.

| Wrong results, on four shared cores | Before | After |
|---|---|---|
| ACL of a file | 1 in 321 changes | 0 in 4,547 |
| Mode of a directory | 1 in 307 | 0 in 4,599 |
| Modes of four nested directories | not run | 0 in 1,960 |

**A regression of the first version.** Beside a pending `unlink`, the mount makes the kernel ignore the reply to a `stat`, and did that for its own too. The `chown` then waited for the unlink's lock,
and the check used the old mode (`pending_unlink_keeps_old_mode.py`). The mount's own requests now count as permission checks.

## An ACL that outlived its check

Without a lease, the kernel kept the ACL of a permission check, and `getxattr` returned it after a change. That reply now follows a notification, so the check uses it and the kernel does not keep it
(`TestKernelKeepsNoACLThatACheckGotWithoutALease`).

That also explains an old ACL that follows a read of the new one. While another mount of the site changes the ACL, the site answers with the old one and no lease. The kernel caches it and admits the user.
The change ends, the mount's own check of the OPENDIR refuses that user, and a later `getxattr` returns the kernel's copy.
`test/bugs/clients/getxattr_returns_old_acl.py` got 197 old ACLs in 480 changes before the fix, and none after it.

`InvalidateACLs` reset its reply count to 0, so a delayed call could find the same count after a later reply, and erase the record of that ACL. The count no longer decreases
(`TestRecallDropsAnACLThatWasSentDuringConcurrentInvalidations`). No run is known to have had that race.

## Cost and limit

The first check of an inode that the kernel had before a remote `chmod` or `chown` now costs one path walk and at most one `stat` of the mount itself, and a second read of the attributes.
Without a lease, each is a round trip. An ACL that leaves the mode alone costs one notification. Nothing changes for unchanged permissions.

The wait for the refresh still ends after 1 s, because the requester can hold a lock that the walk needs. The reply is then stored unless something has overtaken it.

## After a failed refresh

The refresh of a removed file always fails, and the kernel then granted `access` by the old mode whenever it ignored the reply (bug 313). Opens, lookups and changes are checked again by the mount or the owner, so only
`access` and `chdir` were exposed. While the kernel is not proved to have the mode, the mount now evaluates those calls itself, and fails the GETATTR with `EACCES` (`TestCheckUsesANewModeAlthoughTheRefreshFails`: 3 of 3 wrong before).

`ESTALE` for each check whose result can differ was rejected by reading: the refresh of a removed file never succeeds, so that error would last, also for permitted calls.
The cost is three reads of `/proc` for such a check, and one for another GETATTR of that inode. A false refusal remains possible, and so does a grant to a caller whose groups are unknown.
