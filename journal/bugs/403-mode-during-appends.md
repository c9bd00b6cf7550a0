# Bug 403, and the new owner of bug 401: the kernel kept old permissions

**Found by** the independent tester of the guards (a model). While a file was being appended to, opens that began after another mount's
`chmod 600` succeeded, and those after `chmod 644` gave `EACCES`. After a remote `chown`, the new owner's `fchmod` gave `EPERM`.

**Cause.** The kernel ignores the attributes in a reply while a write extends the file, and whenever the inode has changed since the
request. It then checks its old mode. For `chmod` it sends no request at all.

**Fix, for safety.** The mount checks each OPEN, OPENDIR, LOOKUP and read of a `user.` attribute against current permissions. That alone
left 43 of 3,415 opens with a false `EACCES`, because the kernel refuses before it sends OPEN.

**Fix, for the false refusals.** The reply to a SETATTR is the only one that the kernel always stores. So the mount process makes a
`chown(-1, -1)` on the inode, and answers that request without a change (`fusefs/refresh.go`):

- A GETATTR with new permissions waits for it, unless [a `stat` of the mount suffices](../current-permissions.md). The wait ends after 1 s, because the
  requesting thread may itself hold the inode's lock.
- A recall expires the inode's own names, so that `chmod` by path sends a LOOKUP. A name therefore has a timeout only while its inode has a lease. That rule was
  left out at first for its cost, until `TestCallsMatchALocalDisk` met the false `EPERM`.
- The owners of open inodes without a lease are polled, at intervals that double from 1 s to 1 minute. The poll is an `Inspect`. A read
  would have made a remote writer commit, and fenced a paused one.

**What remains.** Between a remote `chown` and the next request or poll, the new owner's `fchmod` gives `EPERM`.
No fix can close that window: the kernel compares the caller with its cached owner, and
it cannot be given the new owner before the change has happened.

**Cost.** One more read of the mount's cache per lookup, and of the site if the directory has no lease. One LOOKUP after each recall, and at each use of an inode
that has no lease, which is one more round trip if another site keeps changing it. Not measured.

**Tests:** `TestOpenFollowsTheModeDuringAppends`, `TestNewOwnerHasItsRights`.
