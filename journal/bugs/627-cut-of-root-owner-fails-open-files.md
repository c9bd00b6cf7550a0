# 627: a cut of the root's owner fails open files of a reachable owner

Found by the independent tester of the core (a model). A site without a path pin had files of a reachable site open while only the
root's owner was cut off. After a remote append, mappings got `SIGBUS`, `sendfile` and `SEEK_END` were refused, and a write gave `EINTR`.

## Cause

The mount sets the kernel's size of a file by a lookup below its root. The kernel checks search permission on the root first, and that `GETATTR` was refused.

## Fix

Threads that walk to the internal directory are registered. If their `GETATTR` of the root is refused, it is answered without the owner, after an invalidation
that makes the kernel ignore the reply. The kernel checks the mode that it has, and its attributes stay expired for all other callers.

The first fix never asked the owner. The independent tester of the mount's fixes (a model) found that its invalidation also discarded the replies to users, who got `EACCES`
after a remote `chmod 755` of the root (`history/size_lookup_keeps_old_root_mode`). That now needs a user's request to be answered just as the mount's own is refused.

The tester proposed lookups relative to a retained descriptor. A mount without `CAP_SYS_ADMIN` has no clone to hold one in, and a
descriptor of the real mount makes `umount` fail.

## Test and cost

`history/cut_of_root_owner_fails_open_files` fails 5 of its 6 checks without the fix and none with it (7.3.0-fc-v892).
At the start of a cut, an internal lookup waits for the refusal. That was not timed.
