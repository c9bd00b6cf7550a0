# Bug 875, in part: saves went to the local disk while systemd restarted a mount of /etc/fstab

**Found by** an independent tester (a model), from the manual.

**Cause.** systemd restarts a `.mount` unit with `umount` and `mount`. The directory below is writable in between, and before the first mount at boot.

| Option | Result |
|---|---|
| A helper for `umount` that leaves a dead mount | Not built. `umount` would no longer free the directory. |
| A second mount below the real one | Not built. systemd repeats `umount` while a mount remains. |
| Document `x-systemd.automount` | Protects no existing line. |
| **Make the directory immutable when `mount(8)` calls the helper** | Chosen. It stops root too, and outlasts a failed mount and a reboot. |
| Refuse a mount point that is not empty | All saves would then go to the local disk. |

**What remains.** The flag does not protect subdirectories, and some file systems lack it: the helper warns of both. A read in the interval gives `ENOENT`.

**Cost.** Two `ioctl` calls for each mount. The directory needs `chattr -i` before it can be removed.

**Test.** `TestNoSaveLandsBelowAnFstabMount` makes the calls of systemd. No real systemd was run.
