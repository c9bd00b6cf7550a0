# The hidden root

## Problem

A render's user does not own the files that it loads. Such a load sent up to twice the requests of the owner's, because each path walk asked for the ACL of the mount's root.
The benchmarks ran as the files' owner, and showed none of it.

`fuse_init_inode` marks an inode's ACL as not cacheable unless the connection has `FUSE_POSIX_ACL`. The root is created before `FUSE_INIT` can set that, and on Linux 7.3 nothing removes the mark.

## Options

[POSIX ACLs](posix-acls.md#cost) has those that give wrong answers.

| Option | Result |
|---|---|
| A submount, whose root is created after `FUSE_INIT` | Only virtiofs has those. |
| Mount, and then bind a child over the mount point | Not built. A program could see the hidden directory in between, and one `umount` would uncover it. |
| **Create a mount without a mount point, look its child up, clone that, and attach only the clone** | Chosen. The mount point changes in one step, also beneath a dead mount, and the root's requests end before it. |

Cloning a detached mount needs Linux 6.15 and `CAP_SYS_ADMIN`. The mount tries that first, which sends no request, and otherwise attaches the kernel's root as before. So does `noacl`, which has nothing to gain.

## What it changes

| Where | Change |
|---|---|
| The root's node ID | It is 5 or 1, and a value of the connection. |
| `/proc/PID/mountinfo` | The mount's root is `/roamfs`. Commands and the search for a moved mount take that path from the mount, and do not infer it: a user can create a directory of that name. |
| `mount -a` | libmount takes a line of `/etc/fstab` for mounted only if that root is `/`, and so runs the helper again. Under `mount -a`, the helper succeeds if the mount point has a served mount of the same source. A first version did that for any caller with the same flags, and so reported success for another `subdir`. |
| `mount --takeover` | The state has version 2, which earlier programs refuse. A mount of version 1 is taken over, and keeps its root until it is mounted again. |

## Measurements

scenebench's shot at scale 0.3 on a new mount, four shared cores. One user owns the show, and root the mount's root. Cells are FUSE requests, one run each.

| Caller | Before: first, warm | After: first, warm |
|---|---|---|
| The show's owner | 67,800, 49,384 | 44,239, 26,003 |
| Another user | 69,034, 50,674 | 45,780, 27,068 |

The show's owner paid too, since it does not own the root. What remains for another user, 3.5 to 4%, is one GETXATTR for each inode and timeout.
scenebench now writes the show as one user and loads it as another.
