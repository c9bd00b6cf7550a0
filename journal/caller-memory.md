# Reading and writing a caller's memory

[302](bugs/302-read-into-mapping.md) makes the mount copy the result of a direct read into the caller's mapping. A review found three faults in that. Kernel facts are from Debian's Linux 6.12.124, and runs from 7.3.0.

## The write went by thread ID

The mount found the address, read the file, perhaps over the WAN, and then called `process_vm_writev`. A synchronous caller cannot end before the reply. But an asynchronous request can match a later call of its
thread, and that call can be killed while its own request is still queued. The ID could then belong to another process, or the thread to another program.

| Option | Judgement |
|---|---|
| A pidfd | It does not reserve the number, and `process_vm_writev` takes none. |
| Write only without `O_DIRECT`, as such a request is synchronous | True in 6.12, but the flags are read after the `kiocb` is made, and `fcntl` can clear them in between. |
| Write the mapped file instead | The mount would write with its own authority to any file that a caller names. |
| Open `/proc/TID/mem`, then validate | The open can belong to an earlier holder of the ID or an earlier program, whose memory a `vfork` parent keeps alive. |
| **Open the thread's directory, validate, open `mem` in it, validate, and check that the directory is alive** | Chosen (`procfs.OpenAddressSpace`). |

`proc_mem_open` keeps the `mm_struct` of the open. After `execve` or the exit, `mem_rw` returns 0 for it. `os.File.WriteAt` takes that for progress, so the write uses `pwrite`.

**What the descriptor overrides.** `mem_rw` passes `FOLL_FORCE` unless the kernel is configured otherwise; this one has `PROC_MEM_ALWAYS_FORCE`. `check_vma_flags` then allows a write to a private mapping without
`PROT_WRITE`, and still refuses one to a shared mapping. So the mount writes only what `maps` shows as shared and writable. A process can replace that mapping after the check, and change its own code with bytes
that it may read. `process_vm_writev` did not allow that, but no call has both properties. `docs/security.md` says so.

## Locks

The rule is that of [proc-locks.md](proc-locks.md). A direct request has pinned its pages, so its caller holds no `mmap_lock`. But another thread can hold it during a page READ or a write-back, with a writer queued behind.
The access can also fault by itself, since a drop unmaps pinned pages. So a handler that touches memory must hold nothing that those two requests need.

| Access | Kernel locks | What the handler holds | Result |
|---|---|---|---|
| `pagemap`, and the vector of `readv`, in a direct READ | `exec_update_lock`, `mmap_lock`; the vector can fault | Its place among the parts of a long read | Safe: only that thread's next part waits. |
| `maps` and `mem`, to copy | The same. `mem` keeps `mmap_lock` throughout its fault. | Also `readingThread.mutex` | Safe: only direct READs of that thread take it. |
| `maps` and the descriptors, for an unknown destination | `exec_update_lock`, `mmap_lock` | Nothing: `writeBackLog.readLock` is released before | Safe |
| The vector, for `GetCallProgress` | As the first row | No lock of the volume: `continueRead` follows the view | Safe |
| Any of these, or `syscall`, for an **asynchronous** READ | `exec_update_lock` | The reply | **Deadlock in 6.12**, from the source: `exec_mmap` calls `mmput` with that lock, and `exit_aio` waits for the reply. It did not occur on 7.3. Fixed. |
| Vectors, `iocb`s and buffers of a WRITE with an ambiguous offset | `exec_update_lock`, `mmap_lock`, faults | After a failed `WriteAtEnd`, a prepared write, which holds back the READs of its range | The handler suspends that write first ([320](bugs/320-rwf-noappend.md)). |
| `struct flock` of a lock request | The same | Nothing | Safe |
| Paths of LOOKUP and RENAME | The same | The caller holds directory locks, which no page READ needs: its lookups use the unlisted directory | Safe |
| The reply of `WriteUnlessWrittenBack` | Page locks, for an asynchronous READ | `writeBackLog.readLock`, which each write-back needs | Safe as before: it is released once the thread blocks. |

For the deadlock, each inspection for a direct READ runs on its own goroutine. Every 5 ms the handler reads `status`, which takes no lock. `VmExe: 0 kB` shows an address space that has no program yet, and the handler then goes on
with an unknown destination. A plain timeout would also end the inspection of a synchronous caller behind a slow page fault, and leave its read into another mount's mapping unprotected. A check before the read would race.

`TestReadsIntoAMappingEndBesideHoldersOfTheAddressSpaceLock` has the vector and the buffer in a mapping that four threads keep dropping and populating. It passed before too.
`TestInspectionEndsWhenTheCallerOfAnAsynchronousReadExecutes` has a real `execve` wait for a held READ.

## `sendfile` as a direct READ

"fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO" is in Debian's 6.12.124, and not in this 7.3. Every kernel takes that path with `O_DIRECT`, so `TestSpliceSucceedsBesideAWrittenBackMapping`
could show the `EINTR` here; its calls without `O_DIRECT` passed. Such a READ fills pages of the kernel. But a thread in `sendfile` can also have an earlier asynchronous read of the same file, whose request looks the same.
The exemption therefore needs a process with no AIO or io_uring ring in `maps`, and no descriptor of io_uring. A process that hides a ring from both would lose the protection of its own asynchronous reads during such a call.
A process with a ring can still get `EINTR`: telling its requests apart needs a barrier in the kernel's queue, which was not built.

## Who pays for the inspection

One writable mapping on any mount made each direct read of the machine open three files of `/proc`.

| Option | Judgement |
|---|---|
| Inspect only the processes that have faulted on such a page | A forked child, or a process that finds the page cached, sends no request. |
| Inspect only after a write-back | Another mount sees none, and the replies would have to be written one at a time. |
| **Remember that a thread had no such mapping, until the next fill** | Chosen (`fusefs/mappingsurvey.go`). |

`mmap` of a direct handle drops the file's pages under `mmap_lock`. The survey reads the clock, takes that lock through `pagemap`, and reads `maps`. An `mmap` that it misses has therefore begun after that time, and so has the READ
of each page that the mapping can pin. The mounts announce that READ by the length of their lock on `/dev/fuse`, which is a reading of `CLOCK_MONOTONIC`. One `F_OFD_GETLK` then asks all of them. A mount in a time namespace
announces the end of time. A descriptor of the thread's directory tells that its ID has not changed hands.

A process counts as having a mapping if it has a writable shared one on any anonymous device but a tmpfs, which covers overlayfs, or any shared one on a mount that has announced some, which covers `mprotect`.
The first version counted tmpfs too, and gained nothing for a Python program that had a semaphore of `multiprocessing`. A process with a ring of AIO or io_uring still pays, and all do while some process keeps faulting in new pages.
Without the check of fills, `TestReadIntoAMappingIsNotLostAfterASurveyOfItsProcess` loses the read, from the same mount and from another.

## Cost

Three alternating runs on 3 cores of a loaded machine, in a process with a writable mapping:

| | Before | After |
|---|---|---|
| `pread` of 4 KiB into private memory | 130 to 147 µs | 180 to 198 µs |
| Of 4 KiB into the mapping | 0.47 to 0.69 ms | 1.30 to 1.38 ms |
| Of 1 MiB into the mapping | 2.1 to 2.5 ms | 2.5 to 2.7 ms |

In a process without a mapping, beside an idle one on another mount, that `pread` took 104 to 126 µs before and 39 to 67 µs after. With no mapping on the machine, both took 28 to 52 µs.
