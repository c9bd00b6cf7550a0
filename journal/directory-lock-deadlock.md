# Calls that hold the lock which an expiration needs

## Problem

The demo took 57 to 102 s to write its 1,002 files, against 1.4 s at 16208b8. Two mounts that created names which both had cached as missing stalled for 2.7 s in both releases.

Both are one deadlock. An expiration of names needs the kernel's lock of their directory. If it does not get that in 20 ms, the directory is *blocked*: its attributes are withheld, which stops
each path walk ([kernel-cache.md](kernel-cache.md)). But a create, removal or rename asks for the same attributes while it holds that lock, and each mutation invalidates them for the next call in the queue.
A withheld reply was sent only if no cached name differed from a new listing. Otherwise the names' timeouts ended the wait.

| Differing name | Why |
|---|---|
| One that this mount has created | Since bug 409, an `open(O_CREAT)` keeps the kernel's one repetition, and blocks the directory instead. Its record said "missing" for good. |
| One that another mount has changed | The recall was acknowledged while calls were queued on the lock. |

## Options

| Option | Result |
|---|---|
| Use the repetition for a create again | It reopens bug 409, and does nothing for the second row. |
| Delay the recall's acknowledgement until the names are expired | On paper: two mounts then wait for each other, each under its lock. |
| Answer the withheld GETATTR with `ESTALE`, so that the call repeats without the cache | On paper: `fstat` and `bind` do not repeat, and it uses up the repetition of bug 409. |
| Recognise the lock's holder by its kernel stack | Not built. A wrong guess gives a stale name, and the frame of `open` is inlined. It does nothing for untraceable callers. |
| `NOTIFY_INC_EPOCH` | It detaches mount points. |
| **The mutating thread's next request proves that the kernel has replaced the dentry** | Chosen for the first row. |
| **Walk to the name from the mount itself** | Chosen for the rest. |

**The probe.** `lookup_fast` revalidates or discards a dentry before any lock is taken. A thread of the mount opens the name with `O_PATH`. Its permission check gets `ESTALE`, so the kernel repeats the
walk with `LOOKUP_REVAL`. That discards a negative dentry, and sends a LOOKUP for a positive one, which gets the same inode and no timeout. Then a second, ordinary walk is the proof: with a cached
dentry it returns without a request or a sleep, and otherwise it sends a LOOKUP or waits for the lock. Only that proof lets a reply pass. The probes' requests are answered from the mount's record of
the kernel, so they need no owner, and no application's thread is inspected.

My first plan took "the forced walk is blocked" for the proof. A revalidation allocates memory and sends a request, and can be in the same state in either. I also planned to probe a renamed dentry under its old and then its new
name, but a discarded dentry keeps its timeout and is hashed again by the move. The probe now waits until the rename's reply is processed.

**For longer timeouts.** No step waits for a name's timeout, and the work is proportional to the names that have changed. [kept-missing-names.md](kept-missing-names.md) builds on that.

**A new mode** had two more such waits. The reply could not be ignored, so it waited for the expiration; it now waits only for the attributes' own timeout. And the mount's own `chown`, which makes the kernel
store a mode, waited 1 s for the lock that the requester held; the requester now goes on once that call is blocked and no request holds the lock.

## Measurements

Linux 7.3, three cores of a busy machine. Two mounts of one site cache 64 missing names, and eight threads on each then make directories of them, in eight rounds:
with only the first fix, p95 was 2.71 s and six rounds stalled. With the probes it was 0.17 s. With a `chmod` of the directory before every seventh create, the longest call took 5.8 s before the last fix and 1.5 s after it.

| Workload | Before | After |
|---|---|---|
| The demo's 1,002 files, alternating with 16208b8 | 3.26, 2.85, 3.32 s at 16208b8 | 2.94, 2.78, 2.59 s |
| The same `mkdir` calls from three mounts at two sites, 40 ms apart: p95 and longest call, one run | 2.93, 3.56 s at 16208b8 | 1.28, 1.59 s |
| Creates instead | 0.66, 2.70 s at 16208b8 | 0.61, 0.77 s |
| Random creates, links, renames and removals in two nested directories from those mounts, 10 ms apart: rounds with a call above 2.5 s | 4 of 10 at 10fae959 | 0 of 10, and the counter at 0 |

The remote mount's eight threads still take the directory's lock in turn, for several round trips each. A mount without root was not run.

## What remains

- A name that got its timeout under 250 ms ago is probed only after that time, unless a mutation has had the lock since. The kernel does not report when it has processed a reply.
- The timeouts still end the wait if the mount cannot walk to the directory (its root is unreachable, or its user may not search an ancestor), or with 2,048 probes queued on locks.
  The mount's own `chown` of a *file*, and the moves of [bug 410](bugs/410-moved-directory.md), still have timeouts of 1 to 5 s. `roamfs_mount_wait_timeouts_total` counts the first two, and the moves that a GETATTR or a poll starts.
- If two mounts create the same name, a probe can discard the dentry that the second `open` holds. The open succeeds, but `/proc` shows its file as deleted, as it does after a concurrent `stat` of an uncached name.

**Tests.** `TestChangesOfCachedNamesWaitForNoTimeout` and `fusefs/directorylock_test.go` require that counter to be 0. Each fails without its part of the fix, and with a probe that always reports success they read stale names.
My first counter missed a stall that the kernel's own timeout had ended, 250 ms before the record's.
