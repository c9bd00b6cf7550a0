# Commands reach the mount from any namespace

## Problem

A command found the mount's abstract socket in `/proc/net/unix`, and compared its owner with the mount's `user_id`. Another network
namespace does not have that socket, and in a rootless container its owner is 65534. Each command failed where the files worked.

## Options

| Option | Result |
|---|---|
| A socket in `/run` | A container would need a second volume. |
| A socket inode in the mount | The path walk checks the root's permissions, which a cut can refuse, and a bind mount of a subdirectory lacks it. |
| The whole protocol over `ioctl` or extended attributes | Requests of 32 MiB, progress and cancellation would need a second implementation. `ioctl` also needs an open, and so the root's attributes. |
| The mount enters the caller's network namespace to listen | Each command needs a new name and a timeout, which any user could exhaust. |
| **The command names one end of a socket pair in a `getxattr`, and the mount takes it with `pidfd_getfd`** | Chosen. The protocol, the limit on connections and the check of rights by `SO_PEERCRED` stay as they are. |

The name is in the namespace `system`, for which the kernel checks no permission, so the request needs no site. The mount takes only a socket
whose peer is the calling process and user: a connection to a root daemon would otherwise have root's rights.

The abstract socket is still tried first. It needs no right to trace, which a mount without root may lack, and a command that waits for
a paused mount on it can always be killed.
