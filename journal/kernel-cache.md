# Kernel caches

## Problem

No `read`, `stat`, lookup or listing may return anything older than a write acknowledged anywhere, on
old descriptors too. Without the kernel's caches, opening a file at depth 6 costs 18 requests. FUSE has
no leases: only timeouts, and notifications that can block behind the very requests a recall delays.

The figures are from Linux 7.3 on a shared 32-core virtual machine, often at load averages above 40.
Trust the request counts over the times. Kernels without `EXPIRE_ONLY` (before 6.2) were only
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

A timeout ends 250 ms before the lease horizon, and one of attributes after at most 500 ms. The kernel counts it from when it processes the reply,
so a process that is paused between computing and writing a reply would extend it. FUSE has no
absolute timeouts. The loop therefore reads the clock after the write, and revokes a reply that was
over 125 ms late. The kernel's timeouts also stand still during suspend, so a `CLOCK_BOOTTIME` timer
invalidates everything on resume (not tested with a real suspend).

The window between a late reply and its revocation cannot be closed. The kernel adds the timeout to
`jiffies` in the calling thread, after the mount's `write` has woken it, and reports nothing back. These were examined:

| Idea | Why it fails |
|---|---|
| Read the clock again just before the `write` | The pause can fall between the two. |
| Revoke first, when the process resumes | A Go signal handler is not ordered before the other threads, a frozen cgroup or virtual machine sends no signal, and a first LOOKUP has no inode to notify. |
| Make the check and the `write` one step: a restartable sequence that ends at the system call, or an io_uring chain that reads an expired `timerfd` over the reply | It covers SIGSTOP, but not a stall inside the call or of the calling thread. It needs assembly or io_uring, which hosts often disable. |
| Send the revocation in the same `writev` | The device takes one message for each call, and the caller is woken by the first. |
| A watchdog process that revokes at the horizon | A notification affects only requests that the kernel has sent. That covers a reply whose caller already has the inode, and names with the epoch, but not the attributes of a first LOOKUP. The watchdog can be paused as well. |
| The kernel's request timeout | It is checked every 15 s, and aborts the whole mount. |
| No timeouts | Exact, but 18 requests for an open at depth 6. |

## Names

The first plan was `NOTIFY_INC_EPOCH` for every recall, since it never blocks. But the kernel then drops
each dentry it meets, and with it the inode and its pages: after one increment, rereading the warm shot
took 0.55 s with 5,378 READs and 10,082 LOOKUPs, against 0.14 s with none. So it became only the fallback.
That was still wrong: a dropped dentry loses its mount points, and `/proc` shows its programs as deleted. One
`create` in an unrelated directory unmounted a tmpfs. Dropping a single recently answered name did the same. Neither is used now.

- A recall expires each recorded name with `EXPIRE_ONLY`. A revalidation reply can undo that, so the expiration first waits until the
  revalidating thread has sent another request or exited, for at most 250 ms. A first LOOKUP holds the directory's lock, so it needs no wait.
- The notification needs that lock too. GETATTR requests of the directory are delayed meanwhile, so that new path walks do not starve it.
- After 20 ms the recall *blocks* the directory and is acknowledged. With `default_permissions`, a walk checks the directory's
  attributes before it reads a dentry below it (`fuse_permission`). Those are invalidated, which never blocks, and are withheld until the names are expired.
- `may_create` sends the same GETATTR under the lock, so withholding it stalls the directory until the timeouts end. The first attempt
  avoided that by blocking only after 400 ms, and by expiring a directory's names ahead of a mutation. Threads that queue on the lock defeat both:
  8 simultaneous creates at two sites took a median of 2,754 ms, against 226 ms with the epoch. A withheld reply is now sent once a new
  listing shows that no cached name has changed, and the kernel is made to ignore it. That takes 241 ms, against 230 ms in the same run.
  [directory-lock-deadlock.md](directory-lock-deadlock.md) covers the names that have changed.
- Before Linux 6.2 there is no `EXPIRE_ONLY`. Existing names then get 500 ms, and a recall waits for that.
- A mount's own mutation holds the directory's lock, so no name can be notified. If the name has a
  timeout, the request is answered with ESTALE. The kernel then looks the name up again, gets no
  timeout, and repeats the call. This costs a few requests, where the alternative blocks the directory
  for the whole mutation. The kernel repeats only once, so threads in a retry are tracked.
- For 2 s after a recall or a mutation, a directory's names get no timeout.
- A directory that another mount moved to a new parent gave ESTALE, because the kernel only tries the
  rename locks to move its old dentry. It now gets another node ID under each parent, with the same `st_ino`.

A rename between directories of different shards recalled the mount's own lease on one of them while
the kernel held its lock, which took the fallback. The mutation now lists those leases too
(`kept_elsewhere`). A participant at the mount's site leaves them registered, so later recalls still
reach the kernel, and the mount stops using them. The fallback remains if another site owns that directory.

## Pages and the file size

[kernel-pages.md](kernel-pages.md) has since replaced the scheme of this section for open files, and most of the delay below.

Writable handles, and handles opened within 2 s of a recall, are direct. The hard case is a handle
opened on a quiet file that then changes. The kernel ignores the size in a reply that raced with a
notification or another reply, and `read` takes pages and size in separate steps.

The stress tests (`internal/mount/fusefs/stress_test.go`) have four readers on such handles, and a backend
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

### Truncation on the same mount

During a truncation the kernel ignores the size in every reply. A short READ then reads as zeros, so it
waits until 20 ms after the truncation.

On Linux 7.3, `fstat` also returned a size that another mount had replaced. The first fix guessed that
the kernel reports its own size during any truncation, and delayed the GETATTR, also behind the GETXATTR
that precedes a truncation. That left a window of microseconds. The guess was wrong: the source of
6.1 and 6.12 does no such thing, and that of 7.3 was not available. A matrix of 36 cases with delayed replies gave the rule:

| Kernel's size | `ftruncate` in progress, to | Reply | `fstat` returns |
|---|---|---|---|
| 10 | 2, 7 or 10 | 4, 20, 40 | the reply |
| 10 | 30 | 4 | 4 |
| 10 | 30 | 20, 40 | **10** |

So the result is the smaller of the two sizes, and only while a call extends the file; `fallocate` does
the same. The kernel's type information has a flag `FUSE_I_GROWING`. The mount therefore raises the kernel's size
before it replies, which needs no timing, and the delay is gone.

- Only `NOTIFY_STORE` of at least one byte raises the size. Reading the true byte needs a handle and perhaps
  a remote extent, and a wrong byte could reach a mapping. The kernel sets the size before it copies, so
  the byte comes from an unreadable page and the copy fails with EFAULT. This replaced the stored last byte above.
- The notification makes the kernel ignore the reply for its inode, and a permission check sends the same
  GETATTR. If the mode or owner has changed too, the size is therefore raised only when a local write or truncation
  is known to run.

### Attributes that are valid before they are stored

The stress test for that fix (six threads in `fstat`) found outdated sizes with no truncation at all. Those
calls took 1 to 2 µs, so they were cache hits, and one had the new time with the old size.
`fuse_change_attributes_common` sets the timeout and clears `inval_mask` first and stores the fields
afterwards, and `stat` takes no lock. Changed attributes now get no timeout for 250 ms.

| Outdated `fstat` results, per remote changes | Before | After |
|---|---|---|
| One file, changed continuously | 6 of 13,797; 2 of 10,834 | 0 of 33,830 |
| 3,000 files in turn, each cached and then shrunk | 16 of 11,275 | 75 of 30,604 |

The second row remained because Debian's 6.12 and later kernels clear
the mask before they replace the timeout, and a notification only sets the mask: the previous timeout counts
again for a few instructions. In 6.1 the order is the other way round.

| Idea | Result |
|---|---|
| Make the kernel ignore replies until the previous timeout has ended | Not built. Its inode keeps the old mode, and a size that is too large, to which it would pad the write-back of a mapping. |
| During the recall, make the kernel fetch the old attributes with no timeout | Not built. The mount would have to look up each inode in its own file system, and would then hang when it is killed. |
| Delay the reply until the previous timeout has ended | Rejected at first, because that is up to 2.75 s. |
| The same, with attribute timeouts of 500 ms, and none on a file for 2 s after a recall | Built. The delay is at most 750 ms, and only for the first of a series of changes. |

With the timeout shortened to 8 ms, so that a run has thousands of changes, six threads got 48 outdated sizes in 18,600
changes without the delay, and none in 9,594 with it. The price is one GETATTR per inode in use every 500 ms.
The delay applies only after a recall, and for directories only to a change of mode or owner. Otherwise each save would
stall the path walks through its directory.

The stress tests ran only with `--cached-reads`, and could fail under load through that mode's documented race. They now
run in both modes. The default mode must make no error, and the other may return zeros only from a call that took 1 ms.

### No scheme without timing

`filemap_read` takes references to pages, then reads the size, then copies, under no lock. A sound scheme
must learn when no reader holds the old last page, or must fill that page before the size grows. These
were ruled out from the kernel's source, and not built:

| Idea | Why it fails |
|---|---|
| Evict with `POSIX_FADV_DONTNEED`, which skips a referenced page, until it is gone | A mapping or a pipe holds the page for any time. Only invalidation unmaps it, and that removes it whatever its references, as the kernel also does by itself when the size or time changes. The mount would need a descriptor of each inode, unlinked ones too. It does nothing for shrinking. |
| Store the new bytes into the old last page | `NOTIFY_STORE` raises the size before it copies. |
| Wait for an RCU grace period (`membarrier`) | The reader is not in an RCU section between the two steps, and may sleep there. |
| Fail a short READ whose size the kernel would ignore | The error reaches the application. |
| FUSE passthrough | Reads are not revalidated, so a paused mount serves stale bytes. |

Only direct handles are exact. With them `hot` did 113,000 to 131,000 operations/s, against 213,000 to
236,000 in the same runs on an idle machine. The page cache was the default at first, since the stress
tests saw no bad read. But one history run on an overloaded machine did return zeros, and a stalled thread
must cost time, never a right answer. So all handles are direct by default, at the price of the `hot`
target, and `mount --cached-reads` turns the page cache on. Mappings use it either way.

Kernels before 6.6 refuse `MAP_SHARED` on direct handles, and at first kept the page cache for that reason.
They now get direct handles too: ENODEV is an error that the user sees, and zeros are not. Private mappings
and programs work. Refusing to mount would also have excluded the users who map nothing shared. The test
leaves out `DIRECT_IO_ALLOW_MMAP` on a new kernel; no old kernel was run.

## Locks of closed descriptors

The kernel queues RELEASE during `close` but does not wait for it. Before the owner refuses a lock or
reports a conflict, it therefore probes the holders. A holder answers once it has read its kernel's queue
and handled the RELEASE requests of that file. A contended lock request costs one more round trip, and
1.5 s if the holder is silent. Retrying for a fixed time would be slower and still depend on timing.

## Limits that remain

- With `--cached-reads`, a `read` can return zeros past the old or new end of file if, while the size changes,
  its thread or a truncating one stalls inside the call for over 20 ms (1 ms for a local append).
- On Linux 6.12 and later, a `stat` can return outdated times of a directory, or of a file that this mount wrote,
  while another thread stores the new ones.
- For 250 ms after a remote extension together with a change of mode or owner, a `stat` that ends as a local
  extension begins can miss the new size.
- After a pause or a suspend past the horizon, outdated state can be served between the late reply or
  the resume and its revocation. A calling thread that waits over 125 ms for a CPU extends a timeout too.
- A working directory inside a directory that another mount moves to a new parent keeps its old `..`,
  and `getcwd` reports the old path or fails.
- The lock of a closed descriptor stays visible while the kernel withholds its RELEASE: during read-ahead
  on that descriptor, or behind 256 other background requests. So does that of a holder that is silent for 1.5 s.
- A mount process that is killed while a notification blocks in the kernel exits only after `umount -f`.
- Before Linux 6.6, a direct handle cannot be mapped shared. `O_TMPFILE`, hole punching and access
  control lists fail with EOPNOTSUPP.
