# Leads without a bug number

Independent testers and developers (models) saw or read these while they worked on bugs 801 to 994. None has a script with a control.

| Area | Lead | Evidence |
|---|---|---|
| Core | A WAN outage of 1.5 s refused calls about 3 s after it began. The session closes at 1.5 s, and its successor's handshakes are the guess: on the emulator, a call waited 2.2 s at a round trip of 150 ms and 3.3 s at 300 ms. | 4 of 6 tries; no refusal in 6 on the emulator |
| Core | A directory that is handed off while its decision is undelivered loses that rename with its old site. | Simulation |
| Core | `TestPromisesHoldUnderLoadAndFaults` had six calls of 11 to 12 s while four heavy tests shared four cores. | Once |
| Core | Just after a heal, a read succeeded, and the unlock that followed was refused for 4 s of silence. `TestLockQueryEndsTheLockOfASilentMount` failed so in its cleanup, and now waits for a lock first. The cause is inferred. | Once under load; 0 of 24 repetitions, also of e8c9515e |
| Core | `TestSustainedChangesTakeOverTheirTreeWithItsExtents` timed out at a load average of 68, as it has before. | Once |
| Core | Path walks below a directory with eight slow writers were four times slower. Two moves of a busy directory took 13 and 14 s after faults. | Once each |
| Core | A node that is cut from its peers, but not from mounts, refuses some of a farm's reads. It resembles 893. | Seen, also in 98785e34 |
| Core | `TestSnapshotsShareWhatIsUnchanged` stored 260 KB against its limit of 200. | Once, on two busy cores |
| Core | The history check lacks the documented refusal of a rename below another site's recent pin, so a cut just after its preparation can fail the rule `available`. | Once, on two cores |
| Farms | Go clients that replayed a load's trace on four independent threads received over 90 MB each, and had not finished. Reads that overtake the replay may start read-ahead. | Two runs of 1,000 |
| Farms | A put has no other connection while the handshake of its lane is late. Reads of a stalled disk keep their share of the node's budget for replies. | Reading |
| Trash | `permission.SquashRoot` drops `exposure_sum`, which may hide entries from other readers. | Reading |
| Disks | Up to 200 MB per node stayed allocated 50 s after all files were deleted, after faults. | Seen |
| Disks | One corrupt voter and one that is down may end a catch-up. Stalls of 10 s on all replicas at once may fail reads. | Reading |
| Disks | `node drain` just after `node add` can fail with "add a node first". A site that gives `ENOSPC` shows "healthy". | Seen |
| Trash | Entries of format 4 with bytes at another site may never be discarded for space. A restore of another site's tree checks no total space. | Reading |
| Trash | A seal before `upgrade finalize` still hides earlier entries. `site remove` prints `directory:2.2.1/big` below removed directories. | Seen |
| Backup | `restore` does not warn of a partial snapshot. After a backward clock step, snapshot names may sort wrongly. | Reading |
| Backup | `site remove` omits an unlinked file that only `O_PATH` holds. | Twice |
| Commands | A remote `chmod -R` gives `EBUSY` while frames are moved into the tree. After `seal .`, `unseal .` gives `ENOENT`, unlike e8c9515e. `nosymfollow` is ignored. `chmod -R FILE/` succeeds. Bind mounts of remotely renamed directories give `ESTALE`. | Seen |
| Quotas | A Go client at another site grew files in a full tree, perhaps within the documented lag. | Once |
| Mount | A takeover seems not to pass on the count of pages. A checkpoint that loses its locks may corrupt its database. | Reading |
| Mount | New WAL connections fail with "locking protocol" beside an idle, fenced one. | Seen |
| Mount | `mountsim` `local/busy`, seed 45, gives a wrong size for `SEEK_END`. | 1 of 30 repetitions |
| Mount | A lost share mode may fail another process's unlock. `mappedDirectory` goes stale after a rename. | Reading |
| Quotas | A rename may get a false `EDQUOT` if an outer quota is full and an inner one's totals are incomplete. | Reading |
| Samba | `smbd` panics at `close.c:1510` when a listing ends the connection. A change from reading is untested. | Twice |
| Samba | A rename from another connection replaces a file that is open with "deny delete", also at one server. | Seen |

## Checks that got weaker

A second model reviewed each changed test.

| Test | What it no longer covers |
|---|---|
| `TestQuotaHoldsAtAllSitesAndLosesNothingSaved` | That a refused overwrite keeps the old content (860). `TestRefusedOverwriteKeepsTheOldContent` now covers that. |
| The simulation's model of scheduled snapshots | It accepts any listed omission, and skips the guard of the top directory. |
| The simulation's crashed mounts | They count as evicted, except in `TestRandomSilentMountsKeepHeldOrphans`. |
| `mountsim`'s new workload `creations` | It permits an early end of file in a page fault without a bound (12 of 5,000 runs have one). |
| `finds/admin/sparse_files_overflow_quota` | A quota that is set before the overflow, since 861 refuses that rename. |
| `finds/admin/scheduled_snapshot_exposes_private_file` | Its race, which `TestSnapshotsFollowTheRestrictionOfAnAncestor` forces instead. |

## Verdicts on the unlisted defects so far

| Rows | Verdict |
|---|---|
| U1 to U5, U10 to U18, U20 to U23, U28, U30, U51 | Bugs of the 800s, fixed or listed under their numbers |
| U41 | Confirmed: 925 |
| U49 | Detected if the disk has newer segments; otherwise it stands |
| U19, U42 to U44 | By design, and documented |
| U26 | By reading, it ends at `upgrade finalize` |
| U27, U39, U48, U50, U52 to U54, U56 | They stand, by reading |
| U29, U34, U40 | Missing features |
| All others | Not examined |
