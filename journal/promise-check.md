# Independent promise check

Done by someone who wrote neither the product nor the checker. Each run used `roamfs bench promises` with a new
seed, built from a clean clone, on a shared 32-core VM. No seed was run twice.

## Promises and their checks

"Rule" is a rule of the history checker, on real processes under faults and load. "Sim" is `internal/protosim`.

| Promise | Source | Check |
|---|---|---|
| A closed or synced write survives a crash or restart of one machine, or of all | P1 | Rules `linearizable`, `append_once`, `agreement`; `TestSavesSurvive*` |
| It is on two of three machines, and survives an empty or outdated disk | P1 | Faults `node-wipe` and `node-rollback`, then `fsck`; `TestPutNeedsMajority` |
| It survives a power cut | P1 | Sim and `TestPowerLoss*` on simulated disks. **Not in these runs:** SIGKILL keeps the page cache. |
| Corrupt and full disks lose nothing; dead nodes are replaced | guarantees | `Test*RepairsCorruptReplicas`, `TestFullDisks*`, `TestDeadNodesAreReplaced`; no recorded history |
| Lost unsaved writes give `EIO` | guarantees | Rule `refusal`; `TestFencedHandleFailsForGood` |
| Reads, sizes, names and listings are linearizable, also during moves | P2 | Rules `linearizable`, `atomic_name`; sim |
| A `read` of up to 1 MiB is atomic | guarantees | Rule `linearizable`, from the second run on |
| Appends never overlap | guarantees | Rule `append_once` |
| Modes and extended attributes are not stale | P2 | Rule `linearizable`; sim (modes) |
| Mapped pages are dropped on a change | guarantees | `TestRecallDropsMappedPages`, `TestReportedBugsAreAbsent`; no recorded history |
| One owner, also when a cut interrupts handoffs | P3, F3 | `fsck` after each run; sim after each step; `TestCutHandoffsKeepOneOwner`; `spec/handoff.pml` |
| `EHOSTUNREACH` within 5 s, and no divergence | P3 | Rules `refusal`, `agreement`. Under a flapping cut, the time counts from the latest cut. |
| A refused change is whole, and never follows the next one | guarantees | Rule `linearizable`; `TestRefusedMutationCannotFollowTheNextOne` |
| The owner's site keeps working; a third site relays; one lost node per site causes no error | guarantees | Rules `available`, `progress` |
| A move loses and duplicates nothing, and gives no `ENOENT` | P4 | Rules `append_once`, `false_enoent`; `TestFaultAtEachStepOfHandoff`. The result of `move` itself is not judged. |
| A cut strands a bounded number of fragments | guarantees | `TestCutWithHandoffs*`, `bench split-ownership` |
| Rename is atomic, and directories form no cycle | P5 | Rule `atomic_name`; sim (cycles) |
| Locks exclude each other, and end with their holder | posix | Rule `lock` |
| No ping-pong; no pointer storm | F1, F2 | `TestContendedFilesStayUntilOneSiteStops`, `TestStalePointersAreRepairedInBulk`, and their benchmarks |
| Clocks may drift by 2% and jump | guarantees | Sim; jumps also by the fault `clock-jump` |
| POSIX calls; roles, revocation and root squash | posix, security | `TestFileSemantics*`, `test/security_test.go`; without faults |
| A node's loss stalls calls for at most 1.5 s | target | `bench node-kill`. The checker's limit is 10 s. See below. |

**No check was found for:** `EMLINK`, `ENOLCK`, and the limits on directory entries, slices, symbolic link targets and
extended attributes; `O_SYNC`; the 5 s timer that saves buffered writes; kernels before 6.6; round trips near
600 ms. **No recorded history has:** files above 20 MiB and so data beyond the
first 256 MiB, `--cached-reads` mounts after the first run, or more than one machine.

## Runs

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

## Findings

### A read failed when one isolated node rejoined (seed 985347, fixed in be69bb8)

london-2 had been isolated for 6 s. A read reached it as the isolation ended. The node had completed no round trip with
tokyo for 6.5 s, so it refused, and the client took one node's refusal as the site's. Now a refusal that comes within
1.5 s needs a second node's. Restarting the gateway's timeout on rejoining was rejected: the read can arrive before
anything tells the node that it has rejoined. `TestOutdatedRefusalOfOneNodeFailsNoRead` fails without the fix.

### A rename was refused after 5.69 s (seed 920417, reduced in 667a137, not excluded)

Inferred from the record and the logs; single FUSE requests are not recorded. vancouver was cut off while it
coordinated a transaction in a directory of london. A `stat` of that directory waited 4 s for the decision, and then
succeeded. With the intent in doubt the directory gets no lease, so one `stat` through it took four round trips
(0.64 s). tokyo's rename needed about ten before it reached the pin of vancouver that refused it.

That wait now ends after 3 s of silence, like the wait for a lease: `TestStatWaitsOneLeaseForTransactionOfCutOffSite`.
The cost is that a directory's times can lack such a transaction one second earlier, which the guarantees had not
mentioned at all. The 5 s still hold per request and not per system call: after the change, the same kind of rename was refused
after 4.98 s (seed 996181). The guarantees now say so. The checker is unchanged, and can still report it.

### An append was refused after 5.28 s (`TestPromisesHoldUnderEveryFault`, seed 1)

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

### `close` and `ftruncate` reported another descriptor's loss (seeds 1029383 and 1031119, open)

After a mount's isolation, a client opened a file, read it and got `EIO` from `close`. That `close` committed the file's
buffer, which held a fenced write of another descriptor on the same mount. The write was really lost, but the guarantees
and the checker allowed the error only on the descriptor that had written. In the second run, `ftruncate` on a new descriptor
failed the same way just after a heal, because `mutateUnbuffered` commits the buffer first. Both now go on once the buffer is discarded
(`commitOrDiscard`): every change of a buffer marks its handle, and the marks are cleared only with the buffer.
`TestFenceFailsOnlyTheHandleThatWrote` fails without that. The checker is unchanged.

### The search timed out (seed 1007717, a limit of the checker)

One file had 53 refused replacements, each of which may take effect late, and the search gave up after 2 minutes. Nobody
read 52 of them. Without those, which only removes explanations, the file's 4,134 operations are linearizable. The
checker now prunes them itself ([history-checking.md](history-checking.md)).

### Three sites saved nothing (seed 1013903, a limit of the checker)

With six sites of six clients, the rule `progress` found no save by three sites in the second half of a partition. The
record shows that they attempted none. Their 5 to 22 calls on their own files all succeeded within 0.2 s, and where
examined, the clients spent the time on calls across the WAN. Each process now has a thread that saves every second.

### Stalls of 4 to 9 s under node faults were a protocol wait (fixed in 95ca283)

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

### Other changes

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
