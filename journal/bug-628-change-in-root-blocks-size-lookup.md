# 628: a change in the root directory blocks the mount's internal lookups

Found by the independent tester of the core (a model). With no fault, `SEEK_END`, a page fault, `pwrite` and `unlink` of a file in the root
blocked for 25 s, until the load ended, while another mount appended and unused dentries were evicted.

## Cause

Nothing held the dentry of the internal directory. After its eviction, the size lookup waited for the root's lock. `unlink` had that and waited for
the file's lock, which `SEEK_END` held while it waited for the lookup.

## Fix, in part

The clone of the mount, which exists while files are open, holds an `O_PATH` descriptor of the directory. It is opened with `RESOLVE_CACHED`, which
cannot block. If that fails, an isolated thread opens it in the background, because a `CREATE` may hold the root's lock.
The cost is one `openat2`, or one thread, for each clone.

## What stays open

- Without `CAP_SYS_ADMIN` there is no clone. A descriptor of the real mount would make `umount` fail after the last `close`, since `RELEASE` is asynchronous.
  That was built and undone: `--no-clone` passed, but 5 of 5 calls of `umount` right after a `close` gave `EBUSY`, while the first succeeded without it (7.3.0-fc-v892).
- By reading, the cycle can still form between a mount's first `open` and the end of the background open. That was not seen.

## Test

`history/change_in_root_deadlocks_size_lookup` fails without the fix and passes with it (7.3.0-fc-v892). With `--no-clone`, a seccomp filter
refuses `open_tree` in place of a missing capability, and the script is expected to fail.

## A regression with format 4

`change_in_root_deadlocks_size_lookup.py` fails again on a mount as root: in 1 of 3 runs at 8d309367, 0 of 3 at 958280f2 and 1 of 2 at c6578083, against 0 of 8 at 10fae959. Each run had 4 cores.
`SEEK_END` waits in `fuse_file_llseek`, `link` in `vfs_link`, and a page fault and a `pwrite` for a page, 20 s after the load has ended. The cause is not known, and no fix has been tried.
