# Bugs 002 to 004: weakened, flaky and missing tests (open in part)

**Found by** an independent reviewer of the tests and the journal (a model).

| Test | State |
|---|---|
| `TestRenameBetweenShardsKeepsOwnLeasesRegistered` repeated its rename until one recalled nothing. | The retry is gone. It then passed 150 of 150 runs on three busy cores, so the cause of its one failure is still unknown. |
| `TestCertificatesAreRenewedAndRevoked` called `stat` instead of reading. | It requires both refusals. With the read alone it failed once: the read was refused for its extent while the lease lasted, so no shard had been refused and logged. |
| Seed 2334 of `TestRandomPaging` | It passes at 16208b8 and later with `-seed 2334 -seeds 1`. A seed replays only on its own commit, and that of the failure is not recorded. |
| The profiles `methods` and `rwf-append`, and `--overlap` | CI runs them as `history/promises_with_all_methods`, in which only a call over 10 s is an expected failure. With seed 77101, four renames took up to 13.9 s without a fault: they queued for one name (bug 610). |
| Three loosened assertions about the page cache | `TestPagesOfAClosedFileOutliveItsLease` requires exactly one READ again, and `TestPagesAreRefusedInACut` no longer sleeps after the heal; both passed 24 of 24 runs under load. `TestAppendLeavesTheKernelTheTrueSize` accepts only the true size, the marker, or the marker plus the append, not any size from 2^61. |
| The mutant `renewal-suspension` | Restored, with the directed `TestLeaderThatCannotLogResumesNoRenewals`. A heal of a second did not catch it, since the successor was elected within that. |
| Reads of the page cache of paused and dead mounts | Mappings and dead mounts are checked. Two runs without any exemption had no violation, but the rest of bug 311 could cause one for `sendfile` in a pause. |
| Late refusals on flapping links | Both checkers add up the outages during a call ([bug 607](607-flapping-link.md)). |
| Histories | They have `fallocate`, `O_TRUNC` and contended renames without `RENAME_NOREPLACE`. `TestCallsWithDeadlinesNeverTakeEffectLate` has Go clients with deadlines and paused gateways, and fails on 16208b8. |

The independent tester of the checker's new rule for `fsync` after a refused `close` (a model) noted that it accepts `EIO` without a proof that bytes were lost. Both that rule and the one for a Go client's `Close` now need unsaved writes at the refused close, which is the standard of the other rules for `EIO`.
One run then showed a true report that no recorded close explained: the `exec` of `roamfs move` had closed its copies of the descriptors in a cut. The rule counts that as a close.
It is wider than the product needs, since only another mount's use can discard the bytes; `history/checker_excuses_errors` shows that. Seals start no program, and no longer count.
The Go client's error names a file by its latest path, so the workload does not compare it with that of the refused close.

Two mutants were no longer caught after the fixes of 602 and 604. `recall-outside-stager` now also removes the priority of a commit's move, which is a second safeguard against the same deadlock.
`TestChangingDirectoryIsListedAndMoved` now requires that the first release succeeds, because one of eight attempts did so by chance without the safeguard.

The tests of `internal/mount/volume` ran out of descriptors in one run on 32 cores: 32 clusters in one process have 17,000 or more. The count falls again as they end, so nothing leaks. They now run 16 at a time.

The README's test command ran once on 2 cores of a busy machine, at acd14f0 on Linux 7.3.0. `./test` took 50 of its 60 minutes. Only `TestPromisesHoldUnderEveryFault` failed: during one pause of a node per site,
the failovers of all three sites took over 3.5 s, and 626 calls were refused. The logs show no cause; starvation (bug 609) is a guess.
