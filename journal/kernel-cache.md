# Kernel caches

## Problem

No `read`, `stat`, lookup or listing may return anything older than a write acknowledged anywhere, on
old descriptors too. Without the kernel's caches, opening a file at depth 6 costs 18 requests. FUSE has
no leases: only timeouts, and notifications that can block behind the very requests a recall delays.

The figures are from Linux 7.3 on a shared 32-core virtual machine, often at load averages above 40.
Trust the request counts over the times. Kernels without `NOTIFY_INC_EPOCH` (before 6.16) were only
imitated, by not using it.

## What each cache gains

| Variant | Requests per `hot` operation | Operations/s, two alternating runs at load average 120 to 140 |
|---|---|---|
| as built | 1.46 | 68,900, 74,700 |
| FLUSH on read-only handles | 2.16 | 57,400, 41,400 |
| every handle direct | 2.18 | 32,700, 32,800 |
| no timeouts on missing names | 1.70 | 72,800; the second run is void, another job dropped the caches |

- A cold read of a small file is 4 requests: LOOKUP, OPEN, READ, RELEASE.
- A save is CREATE, WRITE, FSYNC, FLUSH, RELEASE, RENAME, one GETATTR and the lookups: 9 of them in
  a run whose parent directory was new and so had no timeouts either. Direct writes send no GETXATTR.
- READDIRPLUS cut the lookups of `ls -lR` over 5,065 names from 5,088 to 712, and to 351 without
  `READDIRPLUS_AUTO`. It stays automatic, so that listing a huge directory does not fill the inode cache.
- `BenchmarkStream`, in memory: direct write 2.6 to 2.9 GB/s, direct read 2.1, cold cached read 1.0 to
  1.3. `read_ahead_kb` 1024 gave 1.2 to 1.3 and 4096 gave 1.3 to 1.5. It stays at 128, because it
  is also what each page fault of a mapping reads. On a cluster, all settings gave the same rate.

## Timeouts

A timeout ends 250 ms before the lease horizon. The kernel counts it from when it processes the reply,
so a process that is paused between computing and writing a reply would extend it. FUSE has no
absolute timeouts. The loop therefore reads the clock after the write, and revokes a reply that was
over 125 ms late. The kernel's timeouts also stand still during suspend, so a `CLOCK_BOOTTIME` timer
invalidates everything on resume (not tested with a real suspend).

## Names

The first plan was `NOTIFY_INC_EPOCH` for every recall, since it never blocks. But the kernel then drops
each dentry it meets, and with it the inode and its pages: after one increment, rereading the warm shot
took 0.55 s with 5,378 READs and 10,082 LOOKUPs, against 0.14 s with none. So it is only the fallback.

- A recall expires each recorded name with `EXPIRE_ONLY`, and falls back after 20 ms. A revalidation
  reply can undo that, so a name answered in the last 250 ms is dropped instead. For a subdirectory
  that would break `getcwd`, so the recall uses the epoch, or waits the 250 ms.
- A mount's own mutation holds the directory's lock, so no name can be notified. If the name has a
  timeout, the request is answered with ESTALE. The kernel then looks the name up again, gets no
  timeout, and repeats the call. This costs a few requests, where the epoch costs the page cache and an
  older kernel would wait 2.5 s. The kernel repeats only once, so threads in a retry are tracked.
- For 2 s after a recall or a mutation, a directory's names get no timeout.
- A directory that another mount moved to a new parent gave ESTALE, because the kernel only tries the
  rename locks to move its old dentry. It now gets another node ID under each parent, with the same `st_ino`.

Still costly: a rename between directories of different shards recalls the mount's own lease on one of
them while the kernel holds its lock. If other names of it have timeouts, that takes the fallback.

## Pages and the file size

Writable handles, and handles opened within 2 s of a recall, are direct. The hard case is a handle
opened on a quiet file that then changes. The kernel ignores the size in a reply that raced with a
notification or another reply, and `read` takes pages and size in separate steps.

The stress tests (`internal/mount/stress_test.go`) have four readers on such handles, and a backend
whose modification times never change.

| Scheme | Overwrite | Grow | Shrink | Local grow |
|---|---|---|---|---|
| drop pages by data version, store the last byte on growth | 0 of 2.9 M | 5 zero-filled of 0.85 M | 1,064 zero-filled and 41 past the end, of 2.2 M | 1 zero-filled of 0.24 M |
| also keep changes 20 ms apart, and withhold attributes that have no lease | 0 of 0.26 M | 0 of 1.5 M | 0 of 3.5 M | 0 of 0.48 M |

The second row sums an 8 s run and a 20 s run, the latter at load averages above 190; local overwrites gave 0 of
6.8 M. Storing the last byte rules out a false end of file, as expected. It was wrong to expect it to
rule out zeros: a reader that holds the old last page reads the new size. Nothing sets the kernel's size
downwards or tells when a reader is done, so the rest depends on time. The price is 20 to 40 ms for the
recall of a file that has cached handles open, and 1 ms for a local append that one of them follows.

## Limits that remain

- A `read` on a cached handle can return zeros past the old or new end of file if its thread stalls
  inside the call for over 20 ms (1 ms for a local append) while the size changes, if it overlaps a
  truncation on the same mount, or if the file gets no lease for 500 ms.
- After a pause or a suspend past the horizon, outdated state can be served between the late reply or
  the resume and its revocation. A calling thread that waits over 125 ms for a CPU extends a timeout too.
- `mmap` and `sendfile` see recalls but do not revalidate, so they serve old pages while cut off.
- A working directory inside a directory that another mount moves to a new parent keeps its old `..`,
  and `getcwd` reports the old path or fails.
- The kernel sends RELEASE after `close` returns. Another mount can briefly still see an `flock` lock,
  or the first `fcntl` lock taken on a file through a read-only handle.
- A mount process that is killed while a notification blocks in the kernel exits only after `umount -f`.
- Before Linux 6.6, a writable handle cannot be mapped shared. `O_TMPFILE`, hole punching and access
  control lists fail with EOPNOTSUPP.
