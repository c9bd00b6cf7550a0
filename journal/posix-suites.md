# Outside test suites and real applications

## Method

Two sites with two mounts each, on a shared 32-core VM at load averages of 85 to 190, so the times are
only indications. docs/posix.md lists the runs. pjdfstest, fsx and fio found nothing.

The first fsx run proved less than it seemed. A file does not move while it is being written, so the one
`move --wait` waited until fsx had ended. The second run stopped the writers every second, recalled their write
leases with a `stat` from another mount, moved the files, and checked their epochs afterwards. A run "during moves" needs
that check.

Making `move` recall an active writer was not built. The writer would take the lease again before the
extents are staged, and blocking it for the whole copy is worse than leaving the file.

## What comparing with a local disk found

| Finding | Fix |
|---|---|
| Two holders of a shared `flock` that both converted it to exclusive waited forever. Linux drops the old lock first; FUSE leaves that to the file system. | A blocking conversion that meets a conflict unlocks first. |
| `fsync` of a directory returned success, as the kernel does after `ENOSYS`, while creations in it were still buffered. Found by reading the code. | It commits them. |
| `ctime` changed between `fstat` before `close` and `stat` after it, so the stat data in git's index were outdated at once. | A commit keeps the writer's time. |
| A `close` of rsync took 301 s, once, while its directory was being moved. It waited for its file to move to the writer; that move was queued behind the directory's, which waited for the mount's write lease on the directory, whose release waited for the file. Three stress runs of 3,000 to 7,000 files missed it. With a delay of 120 ms before staging and 15 ms in `ensureCreated`, a scripted sequence hung the old code and not the new. `TestCommitDoesNotWaitForRecallOfMovingDirectory` covers it. | The stager no longer waits for a recall. |

One failure was the test's own: a closed `flock` lock still conflicted in 5 of 25 runs, because a forked `roamfs move`
shared the descriptor until `exec`. With the moves started from a shell, it was 0 of 25.

Full disks are in full-disks.md.

## Times at a round trip of 150 ms

One run each, at load average 130. The library has 756 files and directories.

| Work | Seconds |
|---|---|
| `rsync -a` of Python's library, at the root's owner and at the other site | 13.8, 18.5 |
| Ten imports from it: at its owner; at the other site, first and second time | 0.8; 3.6, 0.7 |
| `git clone` of this repository; on the local disk | 5.6; 0.8 |
| `git status` at the other site, first and second time; `git gc` there | 1.5, 0.4; 7.8 |

rsync is bound by serial commits of about 3 ms, five per file: `close`, two `fchmod`, `utimensat` and
`rename`. `fchmod` alone was a third of its time in system calls. Buffering attribute changes with the
file's write lease would remove the one before `close`; it was not tried.
