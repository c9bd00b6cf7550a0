# Bug 883, open: syncfs returns before it has saved

**Found by** an independent tester (a model), from the manual: `finds/clients/syncfs_does_not_save_writes`.

**Cause.** `fuse_sync_fs` sends `FUSE_SYNCFS` only if `fc->sync_fs` is set. Linux sets it for virtiofs and `fuseblk`, and from protocol 7.47 for a root server that asks with `FUSE_HAS_SYNCFS`.

**Experiment** on Linux 7.3.0 (protocol 7.46), with a minimal server that logs each request and delays `FUSE_SYNCFS` by 2 s:

| Mount type | Requests during `syncfs` | Time | Major of `st_dev` |
|---|---|---|---|
| `fuse` | None | 0.0 s | 0 |
| `fuseblk` on a loop device | `FUSE_SYNCFS` | 2.0 s | 7 |

So a mount of type `fuse` cannot learn of the call on this kernel, and no fix exists for that type.

| Option | Result |
|---|---|
| Keep a dirty page, and save all buffers at its write-back | Not built. Since the fix "skip AS_NO_DATA_INTEGRITY mappings in wait_sb_inodes()", `syncfs` does not wait for a write-back of FUSE. |
| Mount as `fuseblk` | It gets the request, as above. Not adopted: each mount would need a loop device, which containers and other users lack; the type in `/etc/fstab` and `mountinfo` changes; no takeover can convert a running mount; and a paused mount would block each `sync` of its machine. |
| `FUSE_HAS_SYNCFS` | The fix that is left. It needs a kernel with protocol 7.47 to test, because the mount's own `syncfs` (`fusefs/batchwriteback.go`) would then wait for all write-backs. |
| Save each write before its reply | It ends write buffering, at a round trip for each call. |
