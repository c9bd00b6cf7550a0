# Finding a mount's process from a path

`where`, `move`, `hold`, `prefetch`, `status` and `fsck` take only a path, and matter most when the
site is cut off. The options were compared by reasoning; none was measured.

| Option | Verdict |
|---|---|
| An ioctl, extended attribute or magic file | Rejected: the kernel first checks permissions on `/`, which may be unreachable. There is no stream for progress. |
| A socket file under `/run` | Rejected: ordinary users need another directory, and a killed process leaves the file behind. |
| A socket name in the mount's source field | Rejected: `mount -a` compares that field with `/etc/fstab`, and would mount again. |
| An abstract socket named by the device number | Chosen. |

The command resolves the path up to the mount point, takes the device number from
`/proc/self/mountinfo`, and finds the socket in `/proc/net/unix`. The name ends in a random suffix and
the command checks the listener's user, so another user can neither occupy nor imitate it. The mount
process resolves the rest of the path with the caller's user and groups.

An abstract socket belongs to one network namespace, so the commands do not work from a container
that has only a bind mount.
