# Bugs 401, 402 and 706: changes were checked only against a kernel's cache

**Found by** the independent testers of the guards and of the clients (models). After root's `chown` at another mount, the former owner's
`fchmod(04777)` succeeded. A `chmod` that overlapped the `chown` was applied after it. A `rename` in a sticky directory replaced a file that
another user had just saved. The Go client lacked many of the kernel's checks.

**Cause.** `setattr_prepare` and the sticky rule use the kernel's cached owner and send no request. Even a fresh check is a WAN delay
older than the change. The owning site checked only under root squash.

**Fix.** Mounts and Go clients send the caller's groups, capabilities and user namespace with `Credentials.is_checked`, and the log entry
repeats each check of Linux that depends on the inode (`state/permission.go`). Entries of earlier formats lack the flag, so they replay as before.

- A `chown` or truncation no longer carries the mode that the kernel derived from its cache. The entry clears the set-ID bits itself.
- The sticky rule needs two fragments. The mount claims the children that the caller owns, and each child's owner verifies the claim.
- A change of permissions waits for a prepared change of an entry, which was checked against the old ones.
- A buffered create is checked in the mount with the same function, under the directory's write lease. A refusal at its commit would lose returned writes.
- Writes through a descriptor are not checked, since a descriptor outlives a `chmod`.
- Any user has all capabilities in a user namespace of their own, so `CapEff` alone would have reopened the hole. The namespace's ID ranges go with it.
- The Go client checks what does not depend on the inode: namespaces of attributes, lengths, NUL bytes, ID and time ranges, and `link/`.

**Rejected.** Without `default_permissions` the kernel would leave all checks to the mount, but it then walks cached names with no check at all.
Treating a caller that `/proc` does not show as having no groups would break every group-writable directory of a mount that runs in a container.

**What remains.** The kernel's own mode change for `fallocate` looks like a `chmod`, so a former owner who may still write a file can clear its
set-ID bits by `chmod`, as by a write.

**Open: the new owner's `fchmod` on an older descriptor gives `EPERM`** until the mount has refreshed the kernel's owner (`guards/new_owner_cannot_fchmod`, on Linux 7.3). It is a false refusal and changes nothing.
`fuse_do_setattr` (`fs/fuse/dir.c`) calls `setattr_prepare` with the cached owner before any request, however old the attributes are, and skips that only without `default_permissions`.
With the mount stopped by `SIGSTOP`, another mount's `chown` returned, and 10 s later the new owner's `fchmod` gave `EPERM` in 74 µs. No reply or notification
of a mount can therefore prevent it, unless a `chown` waits for paused mounts without limit. The kernel holds one owner, so before the `chown` has committed no value is right for both outcomes, and afterwards a third mount can already see it. Without `default_permissions`, the kernel would
walk cached names unchecked, so no name in a private directory could have a timeout, and it would open FIFOs, sockets and device nodes without any check or request. That trades a false refusal for a false grant.

**Cost.** One read of `/proc` per change, and two for a caller with capabilities. A removal from another user's sticky directory reads the child first.

**Tests:** `TestOwnerChecksAttributeChanges`, `TestOwnerChecksNameChanges`, `TestClientMakesTheChecksOfAKernel`,
`TestFormerOwnerLosesItsRightsAtOnce`, `TestOwnerAcceptsTheGroupsAndCapabilitiesOfAThread`.

**A `stat` beside a withheld permission check.** After another mount's `chmod`, a permission check waits for the end of the kernel's timeout, while a `stat` is answered at once with a reply that the kernel ignores. The
notification for that raises the inode's `attr_version`, so the kernel ignored the withheld reply too, and `open` and `access` used the old mode. Withholding the `stat` as well would delay listings. Instead the
checks that follow such a skip make the kernel store the permissions first, as those of an open file do (`TestAccessFollowsTheModeBesideStats`).

**An older reply that overtakes a permission check.** At a remote site, a reply with the old mode can still be on the link when `chmod` returns. The kernel stored it after a later check had sent its `GETATTR`, and so ignored
that one's reply: 23 wrong results for 571 changes, with 40 processes 150 ms from the owner. A check now also refreshes if a reply with other permissions was sent since 20 ms before its arrival, which gave 0 for 495. The same load still gave 3 wrong results for 643 changes of an ACL (23 for 759 before), and 1 for 607 of a
directory's mode (3 for 757). [Current permissions](../current-permissions.md) has their causes, and the rule that has replaced both estimates.
