# Independent promise check

Five checks, each by a model that did not write the file system: the [check with applications](#check-with-applications), and before it the
[check of all profiles](#check-of-all-profiles), the [overload and idle check](#overload-and-idle-check), the [release check](#release-check) and the [first check](#first-check).

## Promises and their checks

"Rule" is a rule of the history checker, on real processes under faults and load. "Sim" is `internal/lab/protosim`.
"Client" is one of the release check's [additional clients](#additional-clients), which are not in the repository.

| Promise | Source | Check |
|---|---|---|
| A closed or synced write survives a crash or restart of one machine, or of all | P1 | Rules `linearizable`, `append_once`, `agreement`; `TestSavesSurvive*` |
| It is on two of three machines, and survives an empty or outdated disk | P1 | Faults `node-wipe` and `node-rollback`, then `fsck`; `TestPutNeedsMajority` |
| It survives a power cut | P1 | Sim and `TestPowerLoss*` on simulated disks. **Not in these runs:** SIGKILL keeps the page cache. [scale.md](scale.md#power-loss) has a history with power cuts, at an earlier commit. |
| Corrupt and full disks lose nothing; dead nodes are replaced | guarantees | `Test*RepairsCorruptReplicas`, `TestFullDisks*`, `TestDeadNodesAreReplaced`; no recorded history |
| Lost unsaved writes give `EIO` | guarantees | Rule `refusal`; `TestFencedHandleFailsForGood` |
| After a refused save, a later `fsync` tells the exact outcome | guarantees | `TestSavedCommitSucceedsAfterAnotherMountChangedTheFile`, `TestLostCommitFailsAlthoughSizeAndTimeMatch`; clients `buffered`, `outcome` |
| `O_SYNC` and `RWF_SYNC` save at once, and a timer within 5 s | posix | `TestSynchronousWrite*`, `TestTimerSavesBufferedWrites`; without faults |
| Reads, sizes, names and listings are linearizable, also during moves | P2 | Rules `linearizable`, `atomic_name`; sim; client `walk` |
| Reads are right under eviction, and beyond the first 256 MiB | P2 | `TestVectorKeepsItsBytesDuringEviction`; client `big` |
| A `read` of up to 1 MiB is atomic | guarantees | Rule `linearizable`, from the second run on |
| Appends never overlap | guarantees | Rule `append_once` |
| Modes and extended attributes are not stale | P2 | Rule `linearizable`; sim (modes) |
| Mapped pages are dropped on a change | guarantees | `TestRecallDropsMappedPages`, `TestReportedBugsAreAbsent`; no recorded history |
| One owner, also when a cut interrupts handoffs | P3, F3 | `fsck` after each run; sim after each step; `TestCutHandoffsKeepOneOwner`; `spec/handoff.pml` |
| `EHOSTUNREACH` within 5 s, and no divergence | P3 | Rules `refusal`, `agreement`. Under a flapping cut, the time counts from the latest cut. |
| No call is refused for being slow; a directory's times do not go back | guarantees, posix | [Clients that time each system call](#clients-that-time-each-system-call), which found exceptions; `TestOvertakenChangeAdvancesTheTimes` |
| A refused change is whole, and never follows the next one | guarantees | Rule `linearizable`; `TestRefusedMutationCannotFollowTheNextOne` |
| The owner's site keeps working; a third site relays; one lost node per site causes no error | guarantees | Rules `available`, `progress` |
| A site that is cut off keeps its paths, with current names and permissions | guarantees | Rule `available`; sim; `TestPinLeaseEndsBeforePermissionsChange`; client `pins` |
| A move loses and duplicates nothing, and gives no `ENOENT` | P4 | Rules `append_once`, `false_enoent`; `TestFaultAtEachStepOfHandoff`; clients `tar`, `rm`. The result of `move` itself is not judged. |
| A cut strands a bounded number of fragments | guarantees | `TestCutWithHandoffs*`, `TestLinksOfASiteShareOneReleaseWindow`, `bench split-ownership` |
| Rename is atomic, and directories form no cycle | P5 | Rule `atomic_name`; client `replace`; sim and `fsck` (cycles) |
| Locks exclude each other, and end with their holder | posix | Rule `lock` |
| A seal is atomic and loses no write; a sealed tree never changes; a copy is readable in a cut | sealing | Rules `seal_atomic`, `append_once`, `sealed_content`, `read_only`, `sealed_copy`; sim |
| No ping-pong; no pointer storm | F1, F2 | `TestContendedFilesStayUntilOneSiteStops`, `TestStalePointersAreRepairedInBulk`, and their benchmarks |
| Clocks may drift by 2% and jump | guarantees | Sim; jumps also by the fault `clock-jump` |
| POSIX calls; roles, revocation and root squash | posix, security | `TestFileSemantics*`, `test/security_test.go`; without faults |
| The limits on links, locks, entries, slices, link targets and extended attributes | limits | `TestLinkLimit`, `TestLockLimit`, `TestEntryLimit`, `TestSliceLimit`, `TestSymlinkTargetLimit`, `TestXattrLimit` |
| Kernels before 6.6 read past the page cache | posix | `TestOldKernel*`, on a current kernel |
| Certificates are renewed without an error, and revoked within a second | security | `TestCertificatesAreRenewedAndRevoked`, `TestRevokedNodeIsRefused`; no recorded history |
| A node's loss stalls calls for at most 1.5 s | target | `bench node-kill`. The checker's limit is 10 s. See below. |

**No check was found for:** a real kernel other than 7.3; round trips between 500 and 600 ms, or one that rises suddenly, on real
processes; the size in the brief (1 billion files, shots of 2 TB). **No history of the release check has:** `mmap`, `--cached-reads`,
root squash, changes of membership, full or corrupt disks, power cuts, packet loss, more than three nodes per site, files above 290 MiB,
or more than one machine. No test in the repository reads through a full block cache under faults.

## Check with applications

Its clients and checker are [tools/promisecheck](../tools/promisecheck/README.md), which shares no code with the product or with `bench promises`.
Each key has versions that only grow, so linearizability needs no search. The runs used 8-core VMs, three sites 130 to 150 ms apart, and all 14 kinds of fault (fewer in seeds 12 and 41).

| Promise | Check |
|---|---|
| P1: saved writes survive kills, wiped disks and the kill of all nodes | `lost_write`, `fsck` |
| P2: no stale content, size, attribute, name or listing, by any system call; atomic calls; whole appends | `stale_read`, `torn_read`, `wrong_answer` |
| P3: `EHOSTUNREACH` within 5 s; no error from one node per site or one link; own files and sealed copies work in a cut | `unexpected_error`, `late_refusal`, `fsck` |
| P4: moves, pulls and loans are invisible | All rules, while files move and a remote `chgrp -R` passes over them |
| P5: never both names or neither; a listing is a snapshot | Workloads `series`, `listing`, `save` |
| Locks exclude, and a lost lock fails its writes | `lost_update`, SQLite |
| Seals keep content and refuse changes | Workloads `trees`, `modes`, `sealed` |

Not covered: power loss, clock changes, full or corrupt disks, files above 1.5 MB, unlinked open files, site removal, `--cached-reads`, and that a snapshot is one instant.

The checker found all lost writes that it planted in each record. A build that does not wait for recalls gave 178 stale reads in 30 s.

| Commit | Seed | Load | Writes | Reads | Application steps | Faults | Findings |
|---|---|---|---|---|---|---|---|
| e1a61d9 | 1, 2, 3* | 3 x 330 s | 37,296 | 453,939 | 5,668 | 55 | A save of 16.1 s; two false alarms |
| a0f1b28 | 11, 12, 13* | 560 to 600 s | 66,786 | 954,996 | 11,033 | Not counted | 4 old pages during a write; SQLite once; an operation of 11.4 s |
| **9555a0f** | 21 | 1,800 s | 69,723 | 720,899 | 10,411 | 98 | Zeros once; `statfs` 11 times |
| **9555a0f**, a directory of 140,000 entries | 22 | 1,620 s | 58,718 | 625,680 | 8,966 | 89 | Zeros twice; `statfs` 3 times; SQLite once; an operation of 10.9 s |
| **9555a0f**, load average up to 99 | 23* | 900 s | 23,262 | 405,874 | 4,532 | 51 | 12 operations above 10 s; rsync hung once |
| 9555a0f with the fixes of zeros and `statfs`, file workloads only, same overload | 31 | 540 s | 14,307 | 149,740 | | 29 | None |
| 4bdd5ad, which has those fixes | 41 | 210 s | 7,997 | 84,388 | 1,201 | 11 | None |

The counts include refused operations. No run lost a saved write, missed a write that had returned, or refused late. `fsck` found no damage.
Runs with * used a build with lower thresholds, because a few mounts never start a read relay: relays from 4 reads a second and 2 holders, and listing pages of 4 KiB.
Relays served 47,000 to 125,000 reads in each. The VM of a first run of seed 23 was lost with its record, for an unknown reason; the second used under 10 of 32 GB.

### Old pages during an `O_SYNC` write (fixed in a2d9905)

`read` returned the new bytes of a write in progress, and a later `mmap` or `sendfile` on the same mount the old ones, 69 ms later in one case. The handle committed
inside the write, so the pages were dropped only after that commit, and by the code not at all if it was refused. The FUSE adapter now drops them first.
The instant between the change of the buffer and the drop remains, and is in the guarantees.

### Zeros from `sendfile` and `copy_file_range` beside `chgrp` (fixed in f9e50a2)

All three came while `chgrp -R` ran on the reader's mount. The kernel stores the size of every SETATTR reply. A real size after the marker is a truncation to it,
which waits for the pending READ and then zeroes the end of that page, although other mounts have appended meanwhile. That order is inferred from a trace of the replies.
The reproduction has six files with three appenders, a loop of `sendfile`, and `chown` from two mounts.

| Reply's size | Reads with zeros, against 9555a0f at the same time |
|---|---|
| The cached size, if there is a lease (wrong guess: an old size after the permission delay) | 1 against 1, with an earlier, lighter reproduction |
| At least the size last sent, unless that is the marker | 20 against 17. The trace then showed the marker and a pending READ in 226 of 227 differing replies. |
| The size last sent, also the marker, with lookups held back until the thread has stored it | 0 of 46,066 against 29 of 70,695 |

### `statfs` gave `ECONNRESET` (fixed in 608b769)

While all nodes of the mount's site were down, the connection's errno preceded `EHOSTUNREACH` in the error chain.

### SQLite read a transaction that was then rolled back (documented)

Twice a cut refused a writer's removal of its journal. SQLite takes any failed `stat` of the journal for its absence, so readers saw the transaction, and
rolled it back after the heal. The first time the reader's log shows that refusal; the second time it is inferred, because the log is rate-limited.
No confirmed transaction was lost and `integrity_check` always passed. The checker still reports it.

### Open

- **rsync hung** for 225 s after a refused rename, until its timeout. Other calls on that mount succeeded meanwhile. On a local disk, with that error injected by strace, rsync -H also did not end within 12 s in 1 of 102 runs, so the defect is probably its own.
  No stack was taken, so a call that never returned is not excluded. The four differences from the model after it are those of the incomplete copy.
- **Operations above 10 s** are mostly writes of 200 KiB by `sendfile` or `splice` to a file that two mounts write and all read. Each has several requests, which take
  turns. The save of 16.1 s (create, link, unlink, rename, during a node wipe) did not recur, and its cause is unknown.
- **`chgrp -R` without loans.** In seed 23 it took 0.75 s, five round trips, per file on an idle cluster, for files that had just been in use and moved. The cause was not examined.

The false alarms were overlapping snapshots, which refuse each other as documented, and `rm -rf` on the empty mount point of a restarting mount. The clients now avoid both.
Time under flapping links no longer counts towards the 10 s, as the guarantees allow; that changed after one read of 10.6 s in a trial run.

## Check of all profiles

It followed the work on mappings, asynchronous calls, locks, placement and sealing. Its author wrote the `sealing` profile and the dashboard's count of seals, and no other part of the
product or the checker. Every run had all seven profiles, 150 clients and each fault once, on tmpfs, with at most two at a time and load averages of 25 to 135.
The 9 runs took 43 minutes in all and recorded 2,223,180 operations. **4 failed, and one had a wrong answer.** No saved write was lost, no rule of
sealing was broken, and `fsck` found no damage.

| Commit | Seed | Flags | Seconds | Operations | Longest refusal, s | Verdict |
|---|---|---|---|---|---|---|
| 7ce6afd | 4100101 | none | 228 | 179,288 | 4.08 | **Failed:** `progress`, one append of 10.6 s |
| 7ce6afd | 4100102 | `--overlap` | 250 | 206,301 | 4.47 | Valid |
| 7ce6afd | 4100201 | none | 210 | 189,479 | 4.10 | Valid |
| 7ce6afd | 4100301 | `--overlap --rtt 40ms` | 581 | 300,799 | 4.11 | **Failed:** `refusal`, one `EIO`; `complete`, one search |
| eb4ed10 | 4100202 | `--rtt 20ms` | 422 | 258,165 | 4.09 | **Failed:** `complete`, two searches, of which one hid a **stale end of file** |
| b37bdaa | 4100203 | none | 210 | 174,732 | 4.09 | **Failed:** `progress`, one append of 19.8 s |
| b37bdaa | 4100302 | `--overlap` | 250 | 208,561 | 4.11 | Valid |
| 0279e0a | 4100303 | `--overlap --rtt 10ms` | 240 | 402,158 | 4.11 | Valid |
| 0279e0a | 4100202 | `--rtt 20ms` | 186 | 303,697 | 4.09 | Valid |

Seed 4100204 was interrupted early to free the machine, and is not counted. Only seed 4100202 ran twice, the second time on the fix of its finding.

### Wrong answer: `sendfile` ended at an old size (seed 4100202, fixed in 0279e0a)

A thread extended a file from 72 to 112 blocks with io_uring, and synced it. 115 ms later its `sendfile` returned the new blocks up to 72, and then 0.
Other mounts read 112. A `splice` past the end had overlapped the write on that mount. An asynchronous write that begins while the kernel's size is the marker
does not count as extending, so the kernel never raises the size for it, and the `splice` had lowered it meanwhile. The mount assumed that each write raises it.
`TestSendfileSeesAnAsynchronousExtensionThatBeganAtTheMarker` reproduces it.

**The checker reported this only as `complete`,** because its search ran out of time among the refused writes. Without the unread ones, the file's history is illegal
with that read and linearizable without it. A timed-out search must therefore be examined, never dismissed.

### Wrong error: `EIO` from `sendfile` (seed 4100301, fixed in d2a20b8)

The call began 0.1 s after the end of its mount's isolation. It returned the right bytes of the whole file, and then `EIO` instead of the end of the file or `EHOSTUNREACH`.
The mount's log has a refused READ of that file during the call, and a refused lookup of the size was wrapped in `EIO`.

### Latency: appends of 10.6 and 19.8 s (seeds 4100101 and 4100203, open)

Both were on a file that all mounts append to, and succeeded. In the first, all calls on the file stalled for 6.3 s after three mounts were killed, which suggests two
leases in turn. The isolation of three mounts then cost a third. The second spanned a site's restart and such an isolation. For 12.5 s another append of its mount was also waiting,
and appends that other mounts began later returned before both. Single runs only show that this happens; 4 to 8 s were common on that file then.

### Two searches timed out on linearizable histories (seeds 4100202 and 4100301, a limit of the checker)

One file had a dozen reads that waited 7 s together, and the other a dozen concurrent mutations. Fixing the instants of 1 and of 13 mutations by hand, within their calls,
only removes linearizations, and the search then found one for each. The second also needed a refused truncation that had taken effect. The checker is unchanged.

## Overload and idle check

It followed the changes for saturated nodes, idle timers, unleased directories and WAN pacing. 101d2a8 was built from a clean clone and recorded
for 33 minutes, with three or four clusters at once on 4 to 6 cores each and one shared disk. No seed was run again to make it pass.

No record had a stale read of saved bytes or of a name, a lost or duplicated saved write, a false `ENOENT` or a non-atomic rename, and `fsck` found
no damage. **Nine of 30 runs failed**, for errors without a cut, old times of directories, slow calls or a late refusal.

The simulation passed seeds 700,001 to 715,000 of `TestRandomRuns`, and 800,001 to 804,000 of `TestFailoverInCutDelaysNoRefusal`.

| Seed of `bench promises` | Flags | Seconds | Operations | Longest refusal, s | Verdict |
|---|---|---|---|---|---|
| 3200101 | `--rtt 4ms --think-time 8ms` | 174 | 126,687 | 4.08 | Valid |
| 3200102 | `--sites 6 --clients 2` | 214 | 70,342 | 4.09 | Valid |
| 3200103 | `--sites 5 --clients 2 --rtt 40ms --overlap` | 205 | 85,568 | 4.04 | Valid |
| 3200104 | `--rtt 10ms --overlap` | 197 | 129,176 | 4.11 | Valid |
| 3200105 | `--sites 4 --clients 3 --rtt 80ms` | 174 | 74,792 | 4.08 | Valid |
| 3200106 | `--sites 6 --clients 2 --overlap` | 238 | 72,336 | 4.05 | Valid |
| 3200107 | `--rtt 20ms` | 176 | 99,311 | 4.09 | Valid |
| 3200108 | `--rtt 4ms --overlap` | 182 | 105,930 | 4.07 | Valid |
| 3200109 | `--sites 4 --clients 3 --rtt 30ms --overlap` | 190 | 91,872 | 4.06 | **Failed:** `available`, 110 calls while the machine stalled |
| 3200110 | `--rtt 20ms --faults site-restart,mount-kill,mount-pause,mount-isolate,clock-jump --duration 110s` | 126 | 70,897 | 4.08 | Valid |
| 3200201 | `--overlap` | 208 | 59,321 | 4.06 | Valid |
| 3200202 | `--rtt 300ms` | 231 | 51,532 | 4.09 | **Failed:** `progress`, one rename of 11.1 s |
| 3200203 | `--rtt 480ms` | 275 | 41,944 | 4.08 | **Failed:** `progress`, six calls of up to 14.1 s |
| 3200204 | none | 171 | 52,570 | 4.04 | Valid |
| 3200205 | `--rtt 300ms --overlap` | 246 | 47,362 | 7.40 | **Failed:** `refusal`, one after 7.40 s |
| 3200206 | `--overlap --faults partition,partition-one-way,partition-flap --duration 150s` | 200 | 52,362 | 4.03 | Valid |
| 3200207 | `--rtt 200ms` | 192 | 49,305 | 4.06 | Valid |
| 3200208 | `--rtt 60ms --faults node-kill,node-pause,node-isolate,node-wipe,node-rollback,clock-jump --duration 140s` | 168 | 59,583 | 0.00 | Valid |
| 3200209 | `--rtt 100ms --overlap` | 210 | 68,697 | 4.04 | Valid |

### Clients that time each system call

They are not in the repository, and compare answers like the [earlier ones](#additional-clients). Any error without a cut or a lost majority fails the run,
as does a call that spends over 5 s in one cut. Idle periods last 8 to 90 s. Starved nodes share one core with 4 to 40 busy loops.

| Client | Work |
|---|---|
| `single` | Overwrites, replacements and reads, with one thread per mount and directory |
| `churn` | Four writers create, rename and remove files in one directory, and pause for 2 s in every 7. Every mount reads its names, files and times; `many` has five times the readers. |
| `bulk` | Files of 6 MiB are replaced at one site and read at another |
| `move` | A directory moves every 1.5 s |

| Seed | Clients | Sites, round trip | Faults | Seconds | System calls | Verdict |
|---|---|---|---|---|---|---|
| 701 | single, churn, move | 3, 60 ms | kill, pause, isolate, link | 155 | 310,467 | Valid |
| 702 | single, bulk, churn | 2, 40 ms | 2, 8 and 20 Mbit/s; 2 Mbit/s with 400 ms | 189 | 260,127 | **Failed:** one read refused |
| 703 | single, churn | 3, 150 ms | flap | 206 | 366,271 | Valid |
| 704 | single | 3, 150 ms | idle, then kill, pause, isolate, link | 213 | 55,172 | Valid |
| 705 | single, churn, move | 3, 60 ms | starved nodes | 158 | 308,278 | **Failed:** 71 refusals, one fence, old times |
| 706 | single, churn | 3, 150 ms | cut, oneway, loss of a majority; most after idling | 188 | 153,018 | Valid |
| 707 | single, bulk, churn, move | 3, 150 ms | 2 to 20 Mbit/s | 187 | 251,891 | Valid |
| 708 | single, bulk, churn, many, move | 2, 150 ms | flap, cut, oneway | 183 | 556,351 | Valid |
| 709 | single, churn, many, move | 3, 20 ms | kill, pause, isolate, link | 142 | 750,887 | **Failed:** old times; 18 refusals while the machine stalled |
| 710 | single, churn, move | 3, 60 ms | flap, cut, oneway, a starved site | 172 | 352,896 | **Failed:** refusals while a whole site was starved |
| 711 | single, churn, move | 3, 60 ms | starved nodes | 209 | 400,553 | **Failed:** one refusal, old times |

They can fail. Without the wait for recalls they got 130 stale reads (seed 907), and with timeouts of 6 s, 13 late refusals (905). They are
weak against a read that uses an earlier fetch of an unleased directory: only the times showed it, once in 19 s (906).

### Findings

| Finding | Evidence | State |
|---|---|---|
| One starved node per site causes errors, where a paused one causes none | In 3 of 18 such faults (705, 711), shards were silent for 4 s, and once a healthy mount was fenced. Its `close` gave `EIO`, and 93 reads lacked that unsaved write. The logs show the gateway route changing back and forth, so the slow node apparently keeps regaining it. b1f9a58 had 759 errors in 12 such faults (801). | **Open** |
| A read was refused on a link that was up | 10 s after a drop from 1,000 to 2 Mbit/s and from 40 to 400 ms (702). Gateway sessions closed and interrupted the extent's transfer. `retryUntilRefusal` gives up after 4 s of failed attempts, although the site answered other calls. | **Open** |
| A refusal came 7.40 s into an uninterrupted cut | A node of each site was wiped 2.9 s into a one-way cut (3200205). Inferred: the rename waited behind another of its mount, which waited for a new leader. That is the limit "A node fails early in a cut", at 4.5 s after the failure. | **Open** |
| Calls take over 10 s at 300 ms too | A rename under a flapping link (3200202). At a65b083, five calls of up to 11.2 s with `--overlap` (3100202). Two were `stat` calls, which apparently waited for the kernel's lock on a directory in which their mount was saving. With the same flags, b1f9a58 reached 9.7 and 9.4 s. | **Open**; the limit is the checker's |
| `stat` of a remote directory gave times up to 43 s old, without a cut | 705, 709 and 711; once 1.1 s after a node was paused. Inferred from the code: after 1.5 s of its owner's silence, a pinned directory is answered from the pin, with the times that it had when it was pinned. The guarantees allowed this only in a cut, and named the times of the last contact. | **Open** as a limit |
| Two clusters refused calls in the same second | 3200109 and 709, on separate cores, each while nodes failed: some shards had no leader for 4 s. In a third cluster, local `fsync` calls took up to 2.5 s and ended at the same time. The shared disk probably stalled; it was not measured. | Not examined further |
| A site whose three nodes share 1/25 of a core is refused | 710; before 101d2a8 also 603, and once at 1/9 (614) | An assumption of the guarantees |
| Concurrent changes set a directory's times back | By up to 57 ms, 13 times in 35 s without a fault (607, at 5943a3f). A mutation stored the time of its arrival. | Fixed in 9dd3fe6 |
| A drop to 2 Mbit/s gave 1,205 refusals | 609, at 5943a3f. The emulator queued segments of the old length. | Fixed in a65b083 |
| Refusals take 6 to 11.4 s around flapping cuts | Each short heal restarts the timeout. In 703, 708 and 710, no call spent more than 3.73 s in one uninterrupted cut. Before 101d2a8, the most was 4.06 s (601). After the loss of a majority it was 4.37 s (706), and 4.63 s before (605). | In the guarantees |

### Changed tests since b1f9a58

None is less strict. Most follow renamed functions.

| Change | Finding |
|---|---|
| `TestJoinedReadUsesOnlyALeasedGrant` waits until the read has joined | It establishes the precondition, and changes no assertion. |
| Two tests of merged requests wait for `indexDelay`; the throttle's test records other work | They follow intended changes of behaviour, with the same assertions. |
| The scenarios compare a 64-bit hash of a file's body instead of its bytes | As strict, except for collisions. Lengths and versions are still compared. |
| The emulator applies a lower bandwidth to waiting reads | It removes a burst that the emulator itself made. Sudden drops are easier to survive since. |

## Release check

Built from clean clones. Two clusters ran at once, and for one minute three, beside the simulation and other work, at load averages
of 10 to 116. No seed was run again to make it pass.

The final code, 39ace9d, was recorded for 30 minutes. No record of any commit had a stale read, a lost or duplicated write, a false `ENOENT` or
a non-atomic rename, and `fsck` found no damage. The simulation found one stale read, whose fix ended the record of d57b19d after 22 minutes.
Renames of over 10 s at round trips near 500 ms are still open. a44a230 fixed the two late refusals of the simulation and the 90% of `split-ownership`.

### `roamfs bench promises`

It needs three sites, so seed 2100101 with `--sites 2` did not start. The additional clients cover two sites.

| Commit | Seed | Flags | Seconds | Operations | Longest refusal, s | Verdict |
|---|---|---|---|---|---|---|
| 8dcae3c | 2100202 | `--rtt 480ms --faults partition,site-restart,node-kill,link-cut,mount-kill,node-pause,partition-one-way` | 174 | 28,036 | 4.05 | Valid |
| 8dcae3c | 2100303 | `--rtt 20ms --faults site-restart,clock-jump --duration 100s` | 119 | 72,139 | 4.11 | Valid |
| 8dcae3c | 2100404 | `--rtt 10ms --think-time 8ms --faults mount-kill,mount-pause,mount-isolate --duration 80s` | 105 | 110,051 | 4.10 | Valid |
| 8dcae3c | 2100505 | `--overlap --rtt 60ms` | 176 | 84,358 | 4.90 | Valid |
| d57b19d | 2100606 | `--sites 6 --clients 2 --faults partition,site-restart,node-kill,node-wipe,mount-pause,partition-flap,link-cut,clock-jump` | 115 | 41,536 | 4.06 | Valid |
| d57b19d | 2100707 | `--rtt 4ms --think-time 4ms --faults partition,node-rollback,node-pause,partition-one-way,link-flap,clock-jump` | 83 | 74,922 | 3.39 | Valid |
| d57b19d | 2100808 | `--sites 4 --clients 3 --rtt 40ms --overlap --faults partition,link-cut,mount-kill,mount-isolate,partition-one-way,clock-jump` | 86 | 48,199 | 4.10 | Valid |
| d57b19d | 2200111 | none | 177 | 57,039 | 4.05 | Valid |
| d57b19d | 2200222 | `--rtt 500ms --faults partition,site-restart,node-kill,link-cut,mount-pause,node-isolate,partition-flap,clock-jump` | 177 | 22,727 | 4.03 | **Failed:** `progress`, one rename took 10.63 s |
| d57b19d | 2200333 | `--rtt 4ms --think-time 5ms` | 153 | 155,404 | 4.09 | Valid |
| d57b19d | 2200444 | `--overlap` | 190 | 59,873 | 4.04 | Valid |
| d57b19d | 2200555 | `--sites 6 --clients 2` | 201 | 69,815 | 4.11 | Valid |
| d57b19d | 2200666 | `--rtt 30ms --faults site-restart,clock-jump --duration 150s` | 189 | 97,658 | 4.10 | Valid |
| d57b19d | 2200777 | `--faults partition,partition-one-way,partition-flap --duration 140s` | 173 | 59,829 | 3.36 | Valid |
| d57b19d | 2200888 | `--sites 4 --clients 3 --rtt 60ms` | 37 | 13,311 | 3.11 | Interrupted for the next commit, before the final reads; no other report |
| 39ace9d | 2300111 | `--overlap` | 200 | 60,038 | 4.07 | Valid |
| 39ace9d | 2300222 | `--overlap --rtt 20ms --faults partition,partition-one-way,link-cut,mount-kill,clock-jump --duration 110s` | 140 | 80,848 | 3.23 | Valid |
| 39ace9d | 2300333 | `--sites 4 --clients 3 --rtt 60ms` | 166 | 79,686 | 4.05 | Valid |
| 39ace9d | 2300444 | `--rtt 40ms --faults node-kill,node-pause,node-isolate,node-wipe,node-rollback,clock-jump --duration 110s` | 133 | 79,437 | 0.00 | Valid |
| 39ace9d | 2300555 | `--rtt 4ms --think-time 5ms` | 163 | 184,630 | 4.09 | Valid |
| 39ace9d | 2300666 | `--rtt 480ms --faults partition,site-restart,node-kill,link-cut,mount-pause,clock-jump` | 132 | 15,820 | 3.88 | **Failed:** `progress`, one rename took 10.53 s |
| 39ace9d | 2300777 | `--sites 6 --clients 2 --faults partition,site-restart,node-kill,node-isolate,mount-kill,partition-flap,link-cut,clock-jump` | 102 | 45,476 | 3.22 | Valid |
| 39ace9d | 2300888 | `--overlap --faults partition,partition-one-way,partition-flap --duration 110s` | 145 | 44,413 | 3.76 | Valid |
| 39ace9d | 2300999 | `--rtt 20ms --think-time 10ms --faults mount-kill,mount-pause,mount-isolate,clock-jump --duration 90s` | 113 | 93,854 | 4.08 | Valid |
| 39ace9d | 2301010 | none | 177 | 61,415 | 4.07 | Valid |
| 39ace9d | 2301111 | `--rtt 30ms --faults site-restart,clock-jump --duration 80s` | 99 | 71,886 | 4.08 | Valid |
| 39ace9d | 2301212 | `--rtt 10ms --think-time 2ms --faults partition,node-kill,link-flap` | 39 | 45,985 | 3.08 | Valid |
| 39ace9d | 2301313 | `--overlap --rtt 80ms --faults partition,partition-one-way,mount-isolate` | 63 | 23,766 | 4.03 | Valid |
| 39ace9d | 2301414 | `--rtt 20ms --faults partition,node-pause,link-flap` | 48 | 34,481 | 3.29 | Valid |
| 39ace9d | 2301515 | `--rtt 20ms --faults partition,node-kill,mount-kill,clock-jump --duration 48s` | 64 | 49,358 | 3.11 | Valid |

### Additional clients

Throwaway programs against `roamfs sim up`, aimed at the changes that the workload above does not reach. Each site had two ordinary
mounts, and a third with a block cache of 4, 16 or 64 MiB and a metadata cache of 1 MiB. They compare each answer with the
latest acknowledged and the latest started change, which is weaker than a search for a linearization. Any error under a fault of a node
or one link fails the run, as does `fsck`. Around a cut or a site's restart they accept `EHOSTUNREACH` on any file, and `EIO` for a writer.

| Client | Work | Requires |
|---|---|---|
| `big` | Overwrites and reads of seven files of 2 to 290 MiB, during moves and constant eviction | Each page is intact and current, and no read is torn |
| `walk` | Every mount walks 480 files that are replaced, overwritten and moved | Listings are whole; sizes and bytes are current |
| `rm` | `rm -rf` from another site, while others read, create and rename files out of the tree | No early `ENOENT`; nothing reappears; hard links, open files and renamed files survive |
| `tar` | `tar x` and `rsync -aH` during moves | `rsync -aHcn` at another mount finds no difference |
| `pins` | 48 readers of tokyo's paths, whose ancestors are renamed and change modes around cuts | No old name, mode or content, and no false `ENOENT` |
| `replace` | All sites rename hard-linked files onto one name, and race with `RENAME_NOREPLACE` | The name never vanishes; exact link counts; one winner |
| `buffered`, `outcome` | Writes, appends and creates whose refused `fsync` is repeated while other mounts change the file | Success means present once, and `EIO` means absent |

They can fail. Without the vector's reference to its frames, `big` got wrong bytes in 15,590 of 19,216 reads (seed 901). Without the
recall of leases on pins, `pins` got 1,598 stale answers (seed 902). The seed decides only the faults. Operations count reads, changes and whole tool runs.

| Commit | Seed | Clients | Sites, round trip | Faults | Seconds | Operations | Verdict |
|---|---|---|---|---|---|---|---|
| 8dcae3c | 301 | big, rm, tar, walk | 3, 30 ms | kill, pause, link | 66 | 181,513 | Valid |
| 8dcae3c | 302 | pins, walk, rm, tar | 3, 40 ms | cut, flap, oneway, restart | 277 | 885,125 | **Failed:** `rsync` hung, and `rm` misreported refusals |
| 8dcae3c | 303 | tar, pins | 3, 40 ms | cut, flap, oneway, restart | 103 | 493,695 | Valid |
| d57b19d | 304 | outcome, replace, big | 3, 60 ms | cut, flap, oneway, restart, kill | 107 | 67,980 | Valid |
| d57b19d | 305 | buffered, pins, rm | 3, 100 ms | cut, flap, oneway, oneway | 211 | 1,581,375 | Valid; two paths lost their pins |
| d57b19d | 306 | walk, tar, replace, big | 2, 20 ms | kill, pause, isolate | 84 | 236,307 | Valid |
| d57b19d | 401 | big, walk | 3, 40 ms | kill, pause, link, isolate | 153 | 322,382 | Valid |
| d57b19d | 402 | pins, rm | 3, 60 ms | cut, flap, oneway | 181 | 1,347,716 | Valid; 45 refusals after 5 to 7.2 s, which may span a flap; see the [later check](#findings) |
| d57b19d | 403 | tar, rm, replace | 3, 20 ms | kill, pause, link, isolate | 161 | 157,812 | Valid |
| d57b19d | 404 | buffered, outcome | 3, 30 ms | cut, flap, oneway, restart, kill | 170 | 56,264 | Valid |
| d57b19d | 406 | pins, walk, replace | 2, 150 ms | cut, flap, oneway, restart, kill | 206 | 943,020 | Valid; one refusal after 9.2 s, which may span a flap; see the [later check](#findings) |
| d57b19d | 407 | big, tar | 3, 40 ms | cut, flap, oneway, restart | 292 | 88,124 | **Failed:** `rsync` hung, and `rm` misreported a refusal |
| d57b19d, patched | 408 | pins, buffered | 3, 10 ms | kill, pause, isolate, link | 140 | 1,246,911 | Valid |
| 39ace9d | 501 | pins, rm | 3, 60 ms | cut, flap, oneway | 185 | 1,296,841 | Valid |
| 39ace9d | 502 | tar, rm, replace | 3, 20 ms | kill, pause, link, isolate | 152 | 129,658 | Valid |
| 39ace9d | 503 | buffered, outcome | 3, 30 ms | cut, flap, oneway, restart, kill | 176 | 54,500 | Valid |
| 39ace9d | 504 | big, walk | 3, 40 ms | kill, pause, link, isolate | 136 | 284,567 | Valid |
| 39ace9d | 505 | pins, walk, replace | 2, 150 ms | cut, oneway, restart, kill | 172 | 1,020,171 | Valid |
| 39ace9d | 506 | big, tar | 3, 40 ms | cut, flap, oneway, restart | 146 | 104,337 | Valid; six refusals after up to 6.0 s, counted from a flap's first cut |
| 39ace9d | 507 | pins, replace | 3, 10 ms | kill, pause, isolate, link | 137 | 1,222,195 | Valid |
| 39ace9d | 508 | rm, walk, outcome | 3, 10 ms | cut, oneway, restart, pause | 131 | 448,447 | Valid |
| 39ace9d | 509 | big, tar, rm | 2, 4 ms | kill, pause, isolate | 117 | 260,942 | Valid |
| 39ace9d | 510 | pins, replace | 3, 4 ms | cut, flap, oneway | 111 | 845,777 | Valid |
| 39ace9d | 511 | walk, replace | 3, 20 ms | kill, link | 77 | 174,098 | Valid |

### Seeded simulation

| Commit | Seeds, by default of `TestRandomRuns` | Seconds | Verdict |
|---|---|---|---|
| d57b19d | 1 to 10,000 | 919 | **Failed:** seed 3392, a stale read |
| 39ace9d | 1 to 10,000 | 568 | Passed |
| 39ace9d | 10,001 to 30,000 | 817 | Passed |
| 39ace9d | 40,001 to 42,000 of `TestFailoverInCutDelaysNoRefusal` | 64 | **Failed:** seeds 40174 and 41973, late refusals |

### A site kept a lease that it had not frozen (simulation seed 3392, fixed in 39ace9d)

A stale read without any fault, possible since the first version of `serveProxyMutation`. That function froze the mutation's fragments
except those that the site owned, waited for the recalls, and then kept the site's leases on all of them. During the wait, the file that a
rename would replace moved to another site, and the site leased it back and passed the lease to a mount. The owner trusted the kept lease and
recalled nothing, so that mount still saw the file's old link. One seed in 10,000 reached it, and no recorded history did.

Dropping the kept lease on such a fragment made the seed pass, with the same trace up to the rename; run 408 used that patch. The fix that was chosen starts the mutation again
if the set of remote fragments has changed (`TestFragmentThatLeavesDuringAForwardedMutationIsRecalled`).

### A refused change of an ancestor unpinned a path (seed 305, documented in e472cad)

A `chmod` and a `rename` began 0.5 and 0.2 s into one-way cuts. Their revocations reached tokyo, the answers did not return, and both were
refused. tokyo could not renew the pins, so it had no path to its own shot until the heal. The guarantees had named only completed renames.

### Renames succeeded after 10.63 and 10.53 s (seeds 2200222 and 2300666, open)

Two of the three runs with round trips near 500 ms reported one. The first came just after a node of each site was killed. Inferred from the record: Linux serializes a mount's renames between
directories, and this one waited 3.5 s for another and then took 7.1 s, or 14 round trips. A rename of the site's own file waited 7.7 s behind it.
The second overlapped other renames of its mount for 3.6 s, and then the cut of a link. The limit of 10 s is the checker's; no document promises it.

### `split-ownership` missed its 90% (seed 405 at d57b19d, fixed in a44a230)

| Round | In flight | In transfer | Unusable | Usable | All serve after |
|---|---|---|---|---|---|
| `site` | 4,388 | 267 | 259 | 94.1% | 1.11 s |
| `sources` | 3,326 | 267 | 388 | **88.3%** | 1.53 s |
| `destinations` | 3,091 | 10 | 4 | 99.9% | 1.23 s |

Every promise held. The window kept its bound in `sources`; the other 121 files had probably arrived before their pins. The load average was about 80.
The window now counts such arrivals ([release-window.md](release-window.md#arrivals-without-a-pinned-path)). At 101d2a8, `sources` left 96.2% usable in both of two runs.

### Failures of the tools (seeds 302 and 407)

After refusals in a cut, an `rsync` never ended. Its three processes waited in `poll` and none in the file system, also after the unmount.
GNU `rm` 9.1 reported "Is a directory" or "Directory not empty" in the cuts; for the second, the mount's log has the refusal of that directory 0.2 s before.
Later runs gave `rsync` a time limit.

### Two refusals after a failover in a cut were still late (simulation seeds 40174 and 41973 at 39ace9d, fixed in a44a230)

A rename and a removal of a directory were refused after 5.65 and 5.42 s, each for a pin of the site that was cut off. That is the case which
[refusal-time.md](refusal-time.md) set out to remove. It now has the cause: [an intent hid the pin](refusal-time.md#an-intent-hid-a-pin). To replay one at 39ace9d:
`go test ./internal/lab/protosim -run TestFailoverInCutDelaysNoRefusal -seed 40174 -seeds 2`. No recorded run with `--overlap` had a late refusal.

### Review of changed tests

| Change | Finding |
|---|---|
| The fence tests start with a buffered write (8dcae3c) | As strict. It repeats only the setup until the precondition holds, fails on any error there, and changes no assertion. `TestFenceFailsOnlyTheHandleThatWrote` still fails without the exception in `commitOrDiscard`. |
| The rounds `sources` and `destinations`, and the wait for 300 installs (3d5f3db) | Stricter. The limits and the 3,000 handoffs in flight are unchanged, and an installed file can add to the unusable ones but not to the denominator. The wait does not make the cut hit a full window: `destinations` was cut with 10 fragments in transfer, so its percentage is one sample and no bound. |
| `TestFailoverInCutDelaysNoRefusal` (67aa816) | It exempts moves from the 5 s, as the guarantees do, and only in that new test. |

## First check

Each run used `roamfs bench promises` with a new seed, built from a clean clone.
Without `--faults`, each of the 14 faults is injected once. Seconds include the check.

| Commit | Seed | Flags | Seconds | Operations | Verdict |
|---|---|---|---|---|---|
| 92ad76e | 910001 | `--faults node-kill,node-pause,node-isolate,node-wipe,node-rollback` | 78 | 15,129 | Valid |
| 0461afd | 920417 | none | 175 | 45,078 | **Failed:** one refusal after 5.69 s |
| 95ca283 | 933851 | `--faults node-kill,node-pause,node-isolate --duration 60s` | 98 | 22,964 | Valid |
| acf0578 | 947263 | `--rtt 20ms` | 156 | 98,893 | Valid |
| f3ba3f2 | 958009 | `--rtt 4ms --think-time 5ms --faults mount-kill,mount-pause,mount-isolate,partition-flap,link-flap,site-restart` | 64 | 56,334 | Valid |
| f3ba3f2 | 961553 | `--faults partition,partition-one-way --duration 100s` | 135 | 53,332 | Valid |
| 667a137 | 974621 | `--sites 4 --clients 3 --rtt 60ms` | 162 | 65,407 | Valid |
| 667a137 | 985347 | none | 178 | 50,540 | **Failed:** one read refused under a node fault |
| cce2b31 | 996181 | `--faults partition,partition-one-way,partition-flap --duration 110s` | 145 | 52,599 | Valid |
| be69bb8 | 974622 | `--faults node-isolate,node-pause,partition --duration 100s` | 130 | 42,939 | Valid |
| be69bb8 | 1007717 | `--rtt 4ms --think-time 5ms` | 407 | 184,134 | **Incomplete:** one search timed out |
| c715b1a | 1029383 | none | 182 | 60,058 | **Failed:** one `EIO` from `close` |
| 9e9d2ac | 1013903 | `--sites 6 --clients 2` | 186 | 60,058 | **Failed:** `progress` at three sites that attempted no save |
| 9e9d2ac | 1031119 | `--rtt 20ms --faults node-isolate,mount-isolate,partition,node-kill,partition-one-way` | 76 | 47,817 | **Failed:** one `EIO` from `ftruncate` |

None of the 855,282 operations showed a stale read, a lost or duplicated write, a false `ENOENT`, a non-atomic rename or a
lock conflict, and `fsck` found no damage.

Two more runs followed the `EIO` fix, at 2939fd8, while the whole test suite ran on the same machine:

| Seed | Flags | Operations | Verdict |
|---|---|---|---|
| 1100417 | none | 52,609 | Valid |
| 1031119 | as above | 55,877 | **Failed:** one `available` report on `held-tokyo/renamed-directory`, **not examined**; and a timeout ended the check |

The second run's records were not kept. Two later runs of that program gave the same report, and [path-pins.md](path-pins.md) has the cause and the fix.

### Findings

#### A read failed when one isolated node rejoined (seed 985347, fixed in be69bb8)

london-2 had been isolated for 6 s. A read reached it as the isolation ended. The node had completed no round trip with
tokyo for 6.5 s, so it refused, and the client took one node's refusal as the site's. Now a refusal that comes within
1.5 s needs a second node's. Restarting the gateway's timeout on rejoining was rejected: the read can arrive before
anything tells the node that it has rejoined. `TestOutdatedRefusalOfOneNodeFailsNoRead` fails without the fix.

#### A rename was refused after 5.69 s (seed 920417, reduced in 667a137, not excluded)

Inferred from the record and the logs; single FUSE requests are not recorded. vancouver was cut off while it
coordinated a transaction in a directory of london. A `stat` of that directory waited 4 s for the decision, and then
succeeded. With the intent in doubt the directory gets no lease, so one `stat` through it took four round trips
(0.64 s). tokyo's rename needed about ten before it reached the pin of vancouver that refused it.

That wait now ends after 3 s of silence, like the wait for a lease: `TestStatWaitsOneLeaseForTransactionOfCutOffSite`.
The cost is that a directory's times can lack such a transaction one second earlier, which the guarantees had not
mentioned at all. The 5 s still hold per request and not per system call: after the change, the same kind of rename was refused
after 4.98 s (seed 996181). The guarantees now say so. The checker is unchanged, and can still report it.

#### An append was refused after 5.28 s (`TestPromisesHoldUnderEveryFault`, seed 1)

A node had returned 4 s before a cut, so its shards' leaderships went back to it 2.2 s into the cut. Two mounts' calls
ended in the same millisecond, one lease duration after that: the new leader waited for the cut-off peer to confirm the
reset of its leases, even before forwarding a mutation of a remote file, on which no peer can have a lease from this
site. My first guess, a long series of requests as above, was wrong. Three changes:

| Change | By itself |
|---|---|
| A forwarded mutation waits only for the reset of the mounts | Refusal 3.67 s after the call before, at the timeout now (`TestLeaderChangeInCutDelaysNoRefusal`) |
| No leadership returns to its preferred node while a site has been silent for 0.5 to 9 s | Removes a second wait of 3 s for the site's own files; not measured separately |
| A site that no route reaches counts as unreachable after 3 s instead of 4 s | A system call has 2 s instead of 1 s for its requests after the wait |

Lowering the timeout for silent shards too was rejected: an election, a gateway failover and a heartbeat interval can
add up to about 2.4 s, and one node's loss must give no error. Leasing a directory with an intent in doubt would
shorten the series of requests, but revalidation by version would revive the name in doubt, so it was not built.

#### `close` and `ftruncate` reported another descriptor's loss (seeds 1029383 and 1031119, open)

After a mount's isolation, a client opened a file, read it and got `EIO` from `close`. That `close` committed the file's
buffer, which held a fenced write of another descriptor on the same mount. The write was really lost, but the guarantees
and the checker allowed the error only on the descriptor that had written. In the second run, `ftruncate` on a new descriptor
failed the same way just after a heal, because `mutateUnbuffered` commits the buffer first. Both now go on once the buffer is discarded
(`commitOrDiscard`): every change of a buffer marks its handle, and the marks are cleared only with the buffer.
`TestFenceFailsOnlyTheHandleThatWrote` fails without that. The checker is unchanged.

#### The search timed out (seed 1007717, a limit of the checker)

One file had 53 refused replacements, each of which may take effect late, and the search gave up after 2 minutes. Nobody
read 52 of them. Without those, which only removes explanations, the file's 4,134 operations are linearizable. The
checker now prunes them itself ([history-checking.md](history-checking.md)).

#### Three sites saved nothing (seed 1013903, a limit of the checker)

With six sites of six clients, the rule `progress` found no save by three sites in the second half of a partition. The
record shows that they attempted none. Their 5 to 22 calls on their own files all succeeded within 0.2 s, and where
examined, the clients spent the time on calls across the WAN. Each process now has a thread that saves every second.

#### Stalls of 4 to 9 s under node faults were a protocol wait (fixed in 95ca283)

At a load average of 20 to 50, calls on a site's own files ended together 3.6 to 3.7 s after the fault: one election
and one lease. A new leader resets the leases of its mounts and peers. It acknowledged a peer's reset only after all its
own holders had answered, including that peer. So when one shard failed over at two sites at once, each leader waited for
the other until the leases expired. The history checker fails a node at every site, and the sim's single-node profile
only one. The acknowledgement now waits only for mounts, the only holders of leases on remote fragments.
`TestFailoversAtTwoSitesDoNotWaitForLeaseExpiry` took 3.63 s of simulated time before. The mutant
`mount-recovery-wait` shows that the remaining wait is needed.

| Calls that overlap one node fault, round trips of 130 to 150 ms | Before (910001) | After (933851) |
|---|---|---|
| Load average | 19 to 48 | 65 to 79 |
| Longest call on the site's own files, per fault | 3.7, 4.2, 3.2, 1.0, 3.7 s | 1.2, 1.0, 2.1, 2.4, 1.2, 0.8 s |
| 99th percentile of all calls, per fault | 1.7 to 3.8 s | 1.4 to 2.4 s |

The target of 1.5 s is still missed by this workload. Without any fault its longest calls take 2 to 3 s, because three
sites rename and replace the same names. The two longest after the fix, 6.8 s (933851) and 5.0 s (974622), were such
renames. In the first, five competing replacements succeeded meanwhile, so it apparently repeated after each
conflict; see "Other changes" for the fix. Linux serializes a mount's renames between directories, so unrelated
renames on that mount waited as long. The second was at a load average of 20, so overload does not explain it. With one link cut and relayed, calls also took up to
5.3 s (1029383, load average under 10); that was not examined. Runs at load averages of 100 to 200 were not repeated.

#### Other changes

- The checker excused page-wise reads on every read-only descriptor. Default mounts bypass the page cache, so it now
  requires each read to be atomic.
- `TestCommitDoesNotWaitForRecallOfMovingDirectory` covers the deadlock of [posix-suites.md](posix-suites.md). The mutant
  `recall-outside-stager` restores the old wait, and the test then hangs until its timeout.
- After mounts were killed, another mount's save waited up to 6.7 s (974621). The requests of dead mounts were still
  queued for the write lease, so each got it and was fenced 3 s later. A requester that has waited is now probed first:
  with three dead mounts the save took 9.3 s of simulated time before and under 4.5 s now (`TestQueueOfDeadWritersCostsOneLease`).
  Fencing a silent holder sooner would do the same, but discards the buffer of a mount that was only paused.
- Renames to one name now queue at its owner, which replaces whichever file has the name by then
  (`TestRemoteRenameDoesNotLoseToLocalRenames`). The first version recorded the mount's floor on that file too, and the
  simulation's seeds 432 and 562 refused a rename for it: a floor is valid only on fragments that the mount named.
- Concurrent reads of a remote directory that has no lease each crossed the WAN. They now share a request that began
  after them: at most 2 requests instead of 20 (`TestReadsOfUnleasedDirectoryShareRequests`).
