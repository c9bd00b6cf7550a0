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

## A second deadlock with the same symptom

After 10fae959, the script failed on a mount as root in 2 of 8 runs on 4 cores, and in 1 of 34 shorter runs on 3 cores. The guesses were the retained entry, the clone
and the holds of appends. All were wrong, and the root directory has no part in it: the stacks showed no thread at the root's lock.

| Waiter | Waits for |
|---|---|
| `pwrite`, with the inode's lock | The page of a READ |
| That READ | A lookup that lowers the size. It repeated that lookup for up to a minute. |
| The lookup | The end of an earlier `unlink`, until which the kernel was made to ignore each lower link count ([346](346-link-misses-mapped-file.md)) |
| The proof of that end | The inode's lock. The other proof, an interruptible sleep, never came, because the thread's next `link` waited for that lock too. |

The lookup adds one link so that it needs no such order. But it did so only for 2 s, and a count that it had raised became the limit for the next `unlink`.

**Rule.** No state that only the inode's lock ends may withhold the lookup of the size. It is now exempt from that order, and has the additional link until the end of the `unlink` is known.
The other waits of a READ for that lock end by a timeout ([345](345-stalled-call-stores-old-size.md)).

**Test.** `TestLookupOfTheSizeIsStoredWhileTheEndOfAnUnlinkIsUnknown` fails without the fix, and has no timing.
