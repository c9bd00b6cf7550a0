# History checking

## Problem

The promises are about what applications see through the kernel, on real processes, while files
migrate and things fail. Unit tests and the protocol simulation model the mount; nothing checked the
real one together with real nodes. `roamfs bench promises` records every call and checks the record.
It was written against POSIX and the command line before the first mount existed.

## Choices

- **Content names its writer.** Every 512-byte block holds the ID of its write and its index, and the
  rest is derived from both. A read is recorded as a few runs, so a 1 MiB read costs one line and a
  file's model state is a short list. 512 is less than a page, so calls start and end inside pages.
- **Unsaved writes are in the model.** Treating them as "may not have happened" is wrong: the writing
  mount can read one that is lost later. The state is a stack of versions whose top can be dropped
  until another mount observes it. A write is revocable only if its descriptor's next `fsync` or
  `close` did not succeed, so lost saved writes need no separate checker.
- **Failed mutations get a bounded interval:** until the same mount's next saved mutation, and at most
  30 s. A client also only reads an object for 5 s after a failure. Each open-ended operation doubles
  the search, and a cut refuses thousands of calls.
- **Renames use porcupine too.** The state is the object's position among five paths. "Both" and
  "neither", for two `stat` calls or one listing, are then just histories without a linearization.
- **Logs have their own checker.** The final content gives the order, so no search is needed.
- **Errors are judged against recorded faults.** The loss of one node per site, and a cut with a relay,
  excuse nothing. A partition lasts 11 s and no call may take 10 s, so waiting for the heal fails.
- **Many clients form many groups** with separate files, since the search is exponential in the
  concurrent calls on one file. Records of several machines are merged by wall clock, with each
  interval widened by `--clock-error`. Neither was run beyond 36 clients on one machine.
- **Unread failed replacements are pruned.** A cut can refuse 50 replacements of one file, and the search
  timed out on them. It now first omits all that no read returned, which only removes explanations. If
  that fails, it restores those whose size a `stat` may have seen; the rest are overwritten unobserved in
  any linearization. That second step alone would keep too many, because small sizes repeat. With 60
  refusals the test did not end in 15 s before, and takes milliseconds now.
  Seed 1007717 then passed, but the old search also finished that new record.
- **Each process has a saver,** so that `progress` judges attempts. Excusing a site that attempted nothing
  would have weakened the rule. The saver uses the two files of its site that other sites use most,
  since a private file would have no foreign leases to wait for. Seeds 1013903 and 1013904 pass with six sites.
- **Clock jumps and overlapping faults have their own random streams.** A fifteenth fault in the
  permutation would have changed the order of every seed, and a jump matters most during another fault.

## Stepping one process's wall clock

| Option | Result |
|---|---|
| Time namespaces | They shift only the monotonic clocks, and only before the first process enters. |
| `libfaketime` | Go reads the vDSO without libc. |
| Patch the vDSO of the process with `ptrace` | Not built. It would cover every read, but needs machine code per architecture, and would shift the logs that a violation is compared with. |
| An offset in a shared mapping, added in `clock.GetWallTime` (chosen) | Nodes and mounts read the time of day on eight lines and in TLS. All other uses of `time.Now` are durations, which Go takes from the monotonic clock. A future direct read would escape the fault. |

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| With no fault, every call on a file hung within 10 s of load | A remote writer's read joined its site's fetch for another mount, which the owner held until that writer released | A recalled writer's reads join nothing |
| The same, after that fix | A second writer's acquisition froze the file at the proxy; the first waited for a read lease before it would write and release | Without a read lease, the write is committed before it returns |
| ESTALE on a path through a directory that another mount had moved | The kernel only tries the rename locks to move its old dentry | A new node ID under each parent ([kernel-cache.md](kernel-cache.md)) |
| A read ended inside another mount's record (1 in 67,724 operations) | After an append the kernel adds the length to its own outdated size | The mount stores the last byte, which gives the kernel the true size |
| A read returned zeros from the end of a truncated file to the end of that page (1 in 43,432) | Inferred from the record, not reproduced: the stored last byte split the read-ahead, and the reply past the end set the size | The page is dropped after the store. The scheme still depends on timing |
| A read on an isolated mount was refused after 5.4 s (once) | Inferred from the code: the extent client tries replicas 600 ms apart, and counted the silence from the last | The silence of all counts from the first |
| `sim mount pause` never returned | A thread in a page invalidation takes no signal while the kernel waits for that process's own reply | The simulator's wait is bounded, and a kill aborts the connection |
| `fstat` that overlapped an `ftruncate` on the same mount returned a size that another mount had replaced (1 in 64,847) | The kernel reports its own size during a truncation | The reply waits for the truncation. The first fix stopped waiting after 500 ms, and failed in 3 of 3 runs at a round trip of 300 ms |
| Two refusals came 5.03 s into a partition | Inferred from the logs: leadership moved 2 s into the cut, and a new leader counted only 1 s of silence as spent | A new leader continues from the gateway's silence |
| `open` failed with ESTALE while its own mount kept saving the file by rename (found by go-fuse's `OpenSymlinkRace`) | A replaced file that nobody has open is freed at once, and the kernel repeats a call only once | After an ESTALE, the mount's removals leave orphans for 5 s |

The first two need two writers on different mounts of one site that does not own the file.

## Where the first checker was wrong

- It required every read to be atomic. A read through the page cache returned two pages from before a
  concurrent write and the rest from after it. Linux copies cached pages without a lock, so only
  direct I/O on all descriptors would prevent that. This is a limit of the product, and the checker
  states it: such a read, if a mutation is concurrent, is checked as reads of up to four sampled pages
  and of the end of the file. Other reads stay atomic.
- It expected tokyo to reach london's files while vancouver was cut off. The path led through
  vancouver's directories, which only the owner of the files has pinned. Open descriptors and a site's
  own files must still work.
- It took every short read for the end of the file. On a killed mount, Linux returned the cached pages
  and kept the error for the next call. The workload now makes that call, and uses only its error.
- It timed a refusal from the call. One took 5.4 s, of which 1.5 s passed before the fault began. The
  limit now counts from whichever is later. Likewise, a flapping partition was recorded as one fault,
  and refusals came 6.7 s after its first cut, because each short heal is a new contact with the owner.
  Each cut is now a fault. A call can wait through all of them: the longest took 12.0 s.

### Independent review of those corrections

| Correction | Finding | Change |
|---|---|---|
| Reads by page | Weaker than the promise. Only pages in which a run begins were checked, so a read of one old run passed although a finished write or truncation had changed its later pages. | Every block is now compared with the mutations that returned before the read, and a suspect page joins the search. Still sampled: a page torn between two concurrent writes, in a read of four or more runs. |
| Paths of a third site | As strict as P3, but the guarantees promised paths to the owner's whole side. The checker does not know who owns the ancestors, so it excuses a third site's call by path in any partition. | The guarantees now promise paths to the owner's site. |
| Short reads | Weaker. When the second call failed, the pages of the first were not checked. | They are checked as a read of their own. |
| Refusal timed from the fault | As strict as P3: the 5 s cannot start before the owner is lost. But a call that waited 5 to 10 s and succeeded after the heal had always passed. | On a file with a known owner, that is now a violation. |

## The checks can fail

Each change was compiled in with `go build -overlay`, and run once with `--rtt 20ms`.

| Change | Faults | Result |
|---|---|---|
| `waitForRecalls` does not wait | none, 10 s | 2 `linearizable`, 2 `append_once`, 1 `atomic_name` in 12,339 operations |
| `FindOutcome` finds no earlier result | node-kill, link-cut | 5 `available` (EEXIST from a repeated create, EIO from repeated commits) in 12,906 |
| `fsync` and `close` do not commit | mount-kill | 2 `linearizable` (empty saved files) in 5,785 |
| A change of a mode or an extended attribute recalls no lease | clock-jump | 20 `linearizable`, one for each attribute in use, in 24,810 |
| A release leaves the fragment's rows at the source, so it still passes the ownership check | none | The first `hold` never ends, and the run fails before the load |

A node's own `fsync` cannot be tested this way, because SIGKILL keeps the page cache. That takes the
simulated disks, or a power cut with `bench promises run` on separate machines.

## What the first workload missed

b8319d9 passed this check, and still lost a SQLite commit, served stale mappings and deadlocked. Its clients used only `pread` and
`pwrite`, held a lock for 100 ms and did nothing under it, and no directory had two files that were overwritten in place.

| Promise | Rules | Profiles | Not checked here |
|---|---|---|---|
| P1: a write or store is saved at `fsync`, `msync` or `close`, also by a second `fsync` after a refusal | `linearizable`, `append_once`, `slots` | all | A node's own `fsync`, full disks, a site that returns old or empty |
| P1: a loss is reported | the same, `available`, `refusal` | all | `fsync` of a directory |
| P2: no stale read or size, by any system call or mapping | the same | `general`, `methods`, `mappings` | Calls above 1 MiB, times, link counts, the page cache of a paused or dead mount |
| P2: appends never overlap | `append_once` | `general`, `methods` | |
| P3: refusal within 5 s, and none without a cause | `available`, `refusal`, `progress`, `fsck` | all | Paths of a third site |
| P4, P5 | `false_enoent`, `atomic_name` | `general` | |
| Locks exclude, and a lost one is reported for good | `lock`, `lost_lock`, `lost_update` | `general`, `locks` | Byte ranges, waiting for a lock |
| A file stays open after its last name is gone | `open_file`, `available` | `methods`, `mappings` | Thousands of files, pauses above 7 s, `O_PATH` |
| No deadlock | `hang`, `progress` | all | Unbounded growth |

- **Mappings have their own process.** A goroutine in a page fault cannot be preempted, so the next garbage collection would stop
  every client and falsify their times. Copying with a system call avoids that, but gives `EFAULT` without a real `SIGBUS`.
  For the same reason the parent finds hangs, by following the records.
- **Stores are 8-byte slots, not blocks.** A write-back may tear a 512-byte copy on any file system. With one writer per slot, the check
  needs no search, and all slots share a page, which shows a write-back that reverts other bytes.
- **A counter's write names the value that it replaced.** The final value then gives the chain of updates, and no search is needed.
  A lock counts as lost only once another descriptor has it, so that rule does not depend on the recorded faults.
- **The file that is resized and spliced changes in whole pages.** A truncation zeroes the rest of its page in place, also in a pipe.
  The append-only file covers ends within a page.
- **The first attempt at the deadlock failed.** Four files in a directory with others, used in 45% of the steps, never hung b8319d9 in one
  run. Clients that use nothing but one directory of four files hung it after 20 s, and in the next run after 9 s, until a cut ended it.
- **Unread refused writes are pruned** like refused replacements. Before, one check had not ended after 3 minutes and 3.5 GB. It takes 2.6 s.
- **Pruned failures are added back one at a time.** One refused truncation had taken effect, so the search ran with all 39 failures of its file, and timed out. Each
  failure that gets the search further is now added first. That history is linearizable, in 2.3 s. Only a linearization that was found ends the check early.
- **`EIO` needs a lease that a fault can have ended.** It was accepted from any write on a descriptor that had been open during any fault.
  Now the descriptor must have had unsaved writes or a lock then, or the write itself must overlap the fault.

Three allowances follow from the kernel. A cached page, and the end of file of an asynchronous read, is served with no request and no timeout, so a mount whose process is paused or dead
cannot drop it; such reads are counted and not checked. And FUSE does not report `mmap`, nor through which descriptor a page was
dirtied, so a lost store may fail every writer of that file on that mount. Nor does it report `RWF_APPEND`, so an io_uring write that
another mount overtakes may fail with `EAGAIN`, without effect.

| Build and flags | Violations |
|---|---|
| b8319d9, default | 1,049 `slots`, 25 `lost_lock`, 15 `append_once`, 10 `linearizable`, 4 `available`, and from the deadlock 36 `progress` and 26 `refusal`, in 125,404 operations |
| b8319d9, `--profiles siblings --faults clock-jump` | 53 `hang`; the run ended itself after 67 s |
| Without `CAP_ASYNC_DIO`, a fix for reordered appends | A short io_uring read returned the file repeated until the buffer was full: the kernel's synchronous path does not advance the position for the retry |
| The first leases on pages | `ftruncate` and `copy_file_range` on one mount waited for each other. `RWF_APPEND` overwrote a saved append that it overlapped, 4 times in 90 appends |
| The first fix of lost locks | The Go client's `Truncate` still succeeded |
| 97fcc3f, `--rtt 40ms` | `splice` returned zeros for a block that its own mount was appending, once in 62,544 operations |
| c91a62a, seed 9 | No wrong bytes. One `SIGBUS` without a cut, while a write of the same mount waited for a lease. Seven calls of 10 to 14 s, nearly all reads through the page cache of a file that all mounts append to |
| c91a62a, seed 2, `--overlap` | No wrong bytes. Eleven calls above 10 s, one `EIO` from `splice` after a heal, and one refusal after 6.0 s |

The load average was 65 to 160 on 32 cores. The slow calls looked like a saturated write lease at first, but in one run only 0.6 to 1.4 writers
were waiting on average, and other calls on the file took 2 to 4 s meanwhile. So the workload was not reduced.

## Sealing

- **The trees have only append-only files.** Their final contents order the appends, so a snapshot must be a prefix of each, and it is of one instant
  unless an append that it lacks returned before one that it has was called. A register per file would have needed a search over all files of a tree at once.
- **Whether a tree is sealed is checked by intervals.** A result that needs one state is a violation if a command had certainly left that state and
  none can have entered it since. That misses contradictions among commands that overlap, but a cut's dozens of refused commands cost nothing.
- **A writer holds a file for one append,** since `seal` fails while one is open. With three trees per nine clients, 38 of 65 seals that no fault hit succeeded.
- **Copies have their own reader,** like the saver. In three runs it made 46 to 103 reads at a site that had been cut off for over 3 s.
- **The first rule for commands was wrong.** It accepted only `EBUSY` from one that loses to another, and reported 9 commands in two runs.
  A loser that arrives after the winner's publication gets `EROFS` or `ENOENT`. Those now need an overlapping `seal` or `unseal`, and must have no effect.
  docs/sealing.md had not listed them. Nobody else has reviewed this correction.

| Change, by `go build -overlay` | Result |
|---|---|
| A freeze stops no change | 43 `append_once` in 20,333 operations without a fault. No `seal_atomic`. |
| A copy pins no path | `fsck` after the first cut was not satisfied within 2 minutes, and the run failed for that. No `sealed_copy`. |

So only planted histories have shown that `seal_atomic`, `sealed_content`, `read_only` and `sealed_copy` can fail. Not covered: names that
change during a seal, `unseal --remove`, hard links, mappings of sealed files, and a copy that is first read after a restart in a cut.

## Runs with overlapping faults and clock jumps

All with `--overlap` and the default faults, on a shared machine. None showed a wrong answer.

| Seed | Round trip | Load average | Verdict |
|---|---|---|---|
| 2001 | 20 ms | 55 | Valid, 125,846 operations |
| 1031133 | 130 ms | 28 | Four refusals after 6.1 to 6.3 s, before the refusal timeout of a cut became 3 s |
| 1031134 | 130 ms | 16 | One rename refused after 5.04 s |
| 1031119 | 130 ms | 50 | Five calls refused after a node's pause, with no other fault |
| 1031136 | 130 ms | up to 270 | One rename refused after 5.02 s |
| 1031137 | 130 ms | 50 | Valid, 71,181 operations |

**The late renames** (inferred from the times) ended 3.6 s after a node fault that came 1.4 s into the cut: one election and one lease.
A transaction waits for all its participants, and a new leader for the leases of the other side. Ending that wait from the gateway's
silence was rejected, because that is an estimate and the wait decides safety. Aborting at the first refused participant would help a
rename, but not a call of several requests. It is open, the guarantees state it, and the rule `refusal` still reports it.

**The five refusals** were of one shard, whose heartbeats got no answer from the moment a resumed node became the gateway until the
next broadcast of leaderships, 4.2 s later. So that node had no hint of the shard's leader. The logs do not show which of two races lost it,
and both are fixed. A `Peer` still counted as down during `OnConnect`, and dropped the announcement that this triggers
(`TestPeerThatWasDownDeliversWhatOnConnectCausesToBeSent`). And a closed connection could deliver an older announcement after it
(`TestWatcherIgnoresOvertakenUpdate`). A broadcast every 500 ms would have hidden both, at a cost that grows with the square of a site's nodes.

## EIO at the kill of a mount

A `pread` that was in progress when its mount was killed returned `EIO`, once in about 40 runs, and the checker accepted only `ENOTCONN` and `ECONNABORTED`.
The checker was wrong. `fuse_dev_do_write` ends a request with `EIO` if copying its reply fails, which a fatal signal causes. A minimal server that was killed 60 times
gave 6 `EIO`, 50 `ECONNABORTED` and 4 `ENOTCONN`. The checker now accepts `EIO` on the killed mount only, from a call that returns within 500 ms of the kill.
