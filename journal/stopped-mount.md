# A stopped mount stays, and fails each call

## Problem

At SIGTERM the mount detached itself, and after a kill the systemd unit did. A job that went on then saved into the directory below the
mount point: 39 of 60 saves succeeded on the local disk, and the next mount hid them. A restart had the same gap between its unmount and its mount.

## Options

| Option | Result |
|---|---|
| Make the directory below mode 000 | Root ignores it. |
| Make it immutable | Stops root's creates, but not writes into its subdirectories, and reads give `ENOENT`. Some file systems lack the flag, and it outlasts `umount`. |
| Leave the dead mount, and mount on top | Safe, but each restart adds a mount, and `umount` frees only one. A covered mount cannot be detached: `umount2` resolves to the top one, also through `/proc/self/fd`. |
| **Leave the dead mount, mount beneath it (`MOVE_MOUNT_BENEATH`), then detach it** | Chosen. One mount remains, and no lookup sees the directory. Needs Linux 6.5. |

Where the kernel refuses that, the new mount goes on top, after all dead ones but the lowest are detached: at most two, and no gap either.
Counting the lines of `mountinfo` for that was wrong: below a directory that is bind-mounted onto itself, one mount has two lines, and one
unmount removes both. Only a mount whose parent is another roamfs mount counts.

A failed first start unmounts. A failed restart leaves a dead mount. Replacing does not use `MNT_FORCE`, as the unit did: that ends
the connection through which the dead mount's watchdog may still be dropping pages.

During the second in which open files stay usable, all calls are served. Refusing only new opens was rejected: Git would take the refs that it
cannot open for absent while its removals still succeed.

## Results

The job above now has 0 saves that the cluster lacks. A shell loop that polls for a file below the mount point saw none in six restarts, with
private and with shared propagation, and in a slave namespace.

A mount without root ([780](bugs/780-restart-without-root.md)) and a line in `/etc/fstab` ([875](bugs/875-fstab-restart.md)) need other means.
