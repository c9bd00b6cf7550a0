# Which files of /proc a handler may read

**Problem.** In a cut, a page fault of a multithreaded process got no `SIGBUS`, and the process hung for good. The kernel repeats a failed fault with `mmap_lock` held for reading. A second thread in `mmap` queued as a writer.
Before its refusal, the handler read `/proc/PID/cmdline`, which queued behind that writer. The cycle had no timeout, and the faulting thread could not be killed.

**Rule.** A handler waits for no lock that its caller can hold until the reply, and holds no mutex of its own during such a wait. The audit below is against Debian's Linux 6.12.124.

## What a caller can hold

| Lock | Requests that are sent under it |
|---|---|
| `mmap_lock`, or the lock of a VMA | READ of pages (a repeated fault, `mlock`, `MAP_POPULATE`), and write-backs (`mmap` of a direct handle, `munmap`) |
| `exec_update_lock`, for writing | Write-backs, from `mmput` of the old address space in `exec_mmap`. FLUSH, on kernels that call `do_close_on_exec` after `exec_mmap`; 6.12.124 calls it before. A `vfork` child also holds it while it waits for its parent's `mmap_lock`. |
| Inode locks, the rename mutex | LOOKUP, READDIR, mutations, and the GETATTR of their permission checks |
| `namespace_sem` | None: `do_lock_mount` takes the inode's lock first, and `namespace_unlock` drops mounts after the release |

## What each read takes

| Read | Locks | Who reads it | Result |
|---|---|---|---|
| `status`, `schedstat`, `task`, `uid_map`, `gid_map`, the listing of `fd`, `fdinfo`; `getpriority` | Spinlocks and RCU | Any handler; the waits for preempted threads | Safe |
| `cmdline` | `mmap_lock` (`access_remote_vm`) | Was: each refusal, and each removal after one | **Deadlock.** Now only for a proved Git process, and never if `mayHoldProcessLocks`. |
| `stat` | `exec_update_lock` (`do_task_stat`) | Was: each refusal, for the caller and its parent, and for all known processes under the mutex of `repositoryUsers` | **Deadlock** for a refused FLUSH of `execve`, and through that mutex for any other process's; from the source, not reproduced. Now only the caller's own, outside the mutex, and never if `mayHoldProcessLocks`. Ended processes are found by `getpriority`. |
| `exe`, `cwd`, `root`, `fd/N` of the caller | `exec_update_lock` (`call_proc_get_link`) | Requests with a path, direct reads and writes, truncations | Safe. `statx` through them has `AT_STATX_DONT_SYNC`, and ends at the link's target, so it checks no permission and sends no request. |
| `syscall`, `stack` | `exec_update_lock` (`lock_trace`) | The same requests, and locks | Safe. Another thread's `execve` takes that lock only after `de_thread` has ended the caller. |
| A path in the caller's memory | `exec_update_lock`, `mmap_lock`, perhaps a page fault | Renames; Git's and SQLite's refused paths | The caller holds neither. The read can wait for a page fault of another thread, whose READ needs nothing of this request. Each refused `stat` of any program did that; now only one of a process with an open journal. |
| `maps`, `pagemap`, buffers | The same | Direct reads and writes | They have pinned their pages before the request. [caller-memory.md](caller-memory.md) has these users. |
| `mountinfo` | `namespace_sem` | The check of former mounts; commands | Safe |
| `cwd` of all processes | The `exec_update_lock` of each | LOOKUP and GETATTR of a moved directory; `watchOwners` | Its holder waits only for write-backs, FLUSH or a page fault, which need no lock of a directory that this caller holds. |
| `ns/mnt` and `root/PATH` of all processes | The same, and a path walk, which enters this mount if the process has its root in it | `useRoot`, only once the mount point no longer shows the root | **Deadlock** for a CREATE in a directory on that path; from the source, not reproduced. Such paths are now omitted. A page fault's handler makes this scan only on a mount without `open_tree`, which needs `--allow-untraceable-callers`. It can then still wait for a `vfork` child of the faulting process. |
| `thread-self/fd/N` | The own `exec_update_lock` | Calls on the own mount | Safe: the mount process never calls `execve`. |

## Options

| Option | Judgement |
|---|---|
| A timeout around each read | It leaves a blocked thread, delays the refusal, and turns a check into a guess. |
| Skip only READ of pages | It misses FLUSH, and any request that is added later. `mayHoldProcessLocks` lists the safe requests instead. |
| Identify the program at each refusal | That needs `exe` and `stat`. The open of `HEAD` records it instead, and a refusal only marks the record of its PID, which `status` gives. The check confirms the identity later, in a safe request. |

**Test** (Linux 7.3.0): `TestRefusedPageFaultEndsMultithreadedProcess`, for an ordinary program and for one named like Git.
