# Taking over a running mount

**Problem.** Upgrading a mount ended its FUSE connection. Descriptors, working directories and a container's bind mounts stayed at `ENOTCONN`, so each upgrade killed the renders of its machine.

**Invariant** (`mount/remount`). At most one process answers requests, notifies the kernel or speaks for the mount ID. Between the two, nothing is unsaved and the kernel caches nothing under a lease.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is transferred | Only what the kernel and the programs refer to, after a drain | Leases, buffers and timeouts too. The pause would be shorter, but most internal types would become a format between releases. |
| Mount ID | The same, with request IDs and sequences continued | A new one. Each lock would need a change at its owner, which a cut prevents. |
| The session at the shards | Continued. To a grantor that is an eviction of the whole cache. | `Heartbeat.close`, which was the first plan. It also unregisters the mount, after which its unlinked open files may be deleted. |
| Requests that were read but not served | Passed as bytes, with the descriptor that has returned them | `FUSE_NOTIFY_RESEND`. It needs Linux 6.9, and sets a bit in the unique IDs by which the mount orders the parts of writes. |
| After a failure of the successor | The predecessor imports its own state, by the successor's code | Undoing the export, which would be a second path that seldom runs. The cost is empty caches after a failure. |
| The point of no return | One byte. The predecessor calls `shutdown(SHUT_RD)` before it gives up, so the write succeeds exactly if it is read. | Two acknowledgements, which leave a state in which a stalled successor blocks the predecessor for good. |
| Rights | Same user and namespaces, and no fewer capabilities | `pidfd_getfd`, which lets the kernel decide, but which Yama refuses between two processes of an ordinary user. |

A successor ignores the replies to its predecessor's requests. Only that one knew which recalls had overtaken their grants.

## The drain

Stopping to read the device is not enough: expiring a name needs its directory's lock, which a waiting `LOOKUP` holds, and dropping a page blocks behind its `READ`. So there are three steps.

1. All requests are served, without timeouts, while the names expire and the attributes run out (750 ms). The buffers are saved.
2. New requests of programs are postponed. Page reads still enter, and wait for a lease as in any recall, so the drops skip them. The open files are revoked.
3. Those reads are postponed too, and the device is no longer read.

A postponed request can hold a lock that step 2 needs, so an attempt has a timeout (1 s, doubled up to 8 s), after which all requests are served again.

## Measurements

Two shared cores, two sites at 4 ms, and `test/testdata/remount_load.py`: SQLite from both sites, a mapping's writer, a mapping's reader of a remote writer, saves of up to 3 MiB in both
directions, appends, truncations, three kinds of lock, two lock waiters, an unlinked file and a listing in progress. Each result is checked.

| Version | Takeovers | Failed calls or wrong results | Pause of the last attempt | Takeovers that needed a second attempt |
|---|---|---|---|---|
| First | 40 | 0 | 43 to 120 ms, once 1.0 s | 9 |
| With the fix below, beside other tests | 40 | 0 | 47 to 131 ms, median 64 | 0 |

Each repeated attempt had stalled in the revocation of a file that was just truncated. That waits for the inode's lock as proof that the truncation has ended.
My first guess was that a postponed `SETATTR` or `WRITE` held it, and taking those as the proof changed nothing. It was the `GETATTR` of `lseek(SEEK_END)`, which no field tells from an `fstat`.
A drain now follows the truncating thread in `/proc` instead, unless a `READ` is waiting.

**The first version cut large writes short.** It saved the buffers with the code of `Volume.Close`, which releases each write lease at once, although step 1 still serves requests. A call of 4 MiB that was between
two parts then returned a short count, in 1 of 10 takeovers beside three streaming writers; the load above had too few such calls to show it. That code also skips the write-back of mapped pages.
Step 1 now commits and keeps the leases, and step 2 releases them as a recall does. At first that added 500 ms, in which the release waited for the page reads that the drain holds back.
Afterwards, 14 takeovers beside those writers, one of them over a link of 150 ms, and a loop of Git commands failed no call. They paused for 346 to 562 ms, which is the remote save.

With 202,000 inodes in the kernel's cache and 1,000 open files, the pause was 1.2 to 1.4 s. At first the mount was silent towards its nodes for all of that, so from about 450,000 inodes it would
have lost contended locks. The inodes now go in a message of their own, while the predecessor still answers.

A successor that `strace` killed at each of six system calls, from `accept4` to the receipt of the last descriptors, cost the load no call.

A command that connected just as the old process closed its control socket failed with a reset, which a test showed once in six runs. The old process now answers each connection
that it has accepted, and a command repeats a request that was not read.

**Not tested:** the unit under a real systemd (a test runs its commands), and a takeover between two different releases, since this is the first that has one.
