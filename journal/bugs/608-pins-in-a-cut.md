# Bug 608: path pins gave old times, and a change of an ancestor took a path

**Found by** earlier checks of path pins, and reproduced by the independent tester of known issues (a model).

## Fixed: old times after the heal
For three round trips after a heal, pins answered every read of a remote ancestor. They now answer only path walks, without a lease, so a `stat` asks the owner. That costs it one round trip.
A mount's leased pin still answers until its own shard has noticed the heal and recalled it, which it checks every 100 ms. Test: `TestStatAfterHealIsNotAnsweredFromPin`.

## Fixed: a one-way cut between two changes
A change within 3 s of another one skipped the round trip that precedes the revocation. Now only the repeated attempt of a mutation does, and for 3 s after such a repetition the competing changes of that directory.
In the simulation, six mounts at three sites, 150 ms apart, renamed one directory between three others for 60 s, with 16 seeds:

| Variant | Renames | Median, s | p99 | Longest |
|---|---|---|---|---|
| No probe within 3 s of any attempt (before) | 3,072 | 1.17 | 3.78 | 5.92 |
| One probe for each mutation | 2,430 | 1.50 | 5.10 | 6.54 |
| That, but shared after a repetition (kept) | 2,996 | 1.20 | 3.49 | 5.91 |

Each change of an uncontended series costs one more round trip. Test: `TestSecondChangeOfAncestorInOneWayCutKeepsThePath`. The test that required one probe for a whole contended series
now requires fewer probes than two thirds of the requests.

## Tried and failed: old times in the cut
I made the mount refuse a `stat` of a pinned directory, and still answer permission checks. `cd`, `cat` and `mkdir -p` worked in the site's own directory. `sqlite3` could no longer open a database there, and
`git init`, `rsync`, `df` and Python's strict `realpath` failed too, because they `stat` the ancestors. All work without that change. No answer to such a `stat` is both current and usable, so I kept the old times.

## Not fixed: a cut during a change
For a rename, [path-pins.md](../path-pins.md) shows that no fix exists. For `chmod` and `chown`, the holder could allow a search that both versions allow.

**Attempt, not kept.** In a cut, a revoked pin still answered path walks and permission checks with the old mode, without a lease, and `stat` was refused. Eight directories went from 755 to 711, and the cut met each step (Linux 7.3.0).
tokyo read all eight of its files. But for two directories whose `chmod` had returned, `access(R_OK)` of another user still succeeded there. The kernel's `GETATTR` does not say which permission it checks, and the bits that both
modes have would give a false `EACCES` instead. A `chown` has the same problem. So the attempt replaced a refusal by a wrong answer.

Only a frame of the caller's kernel stack could show that a check is a search, and a permission must not depend on a kernel symbol. The Go client does know that, and is left to try.

`test/bugs/known/pinned_directory_has_stale_attributes.py` and `cut_in_ancestor_change_takes_path.py` therefore still fail.

## A second look: why no design has both

In a cut, a remote ancestor has three desirable properties: (1) its owner keeps changing its entries, (2) `stat` of it succeeds at the cut-off site, (3) that `stat` is current. The cut-off site receives the same messages whether
or not the owner has made a change, so it gives the same answer in both cases, and (1) and (2) exclude (3). Each way to give one up:

| Give up | Result |
|---|---|
| (1) | Nobody can create a name in `/` while any site is cut off. |
| (2) | Tried above. `sqlite3`, `git` and `rsync` fail in the site's own directories. Their `lstat` of an ancestor is the same system call as a user's. Refusing only `fstat` would make the script pass and change nothing else. |
| The times of (1): the owner defers the new `mtime` and link count until the heal | Not built. All sites would agree, but on a wrong value, at the five sites that are not cut off too. Programs that cache a listing by its `mtime`, as Python's importer does, would miss new files. |

The test of contended renames cannot return to one probe for a whole series. That reuse is exactly what let a one-way cut between two changes take the path.

## Fixed: a site's own directory could not pass a remote ancestor

**Found by** the independent tester of the core (a model). In a cut, tokyo cannot move its directory from `show/sequence/shot/` to `show/trash/`, which it both owns, if vancouver owns `sequence/`. The rename locks the parent link of each
directory below the common ancestor at its owner, which rules out cycles.

**Fix.** If such an owner is unreachable, the rename starts again. It first prepares the moved directory, with an intent even in the coordinator's own shard, and then reads the link from the pin.
Each rename into or out of a subtree needs the link of its root, so no directory enters or leaves the moved one meanwhile, and links that connect the target with the source prove that it is outside.

**Cost.** A second attempt, only in a cut. **Tests.** `TestOwnDirectoryPassesRemoteAncestorInCut`, `TestRenamePastPinnedAncestorFormsNoCycle`.

## Fixed: old times in the Go client

Its path walks need no `stat`, so property (2) can go there without harm. `Stat` of a directory that only a pin answers is now refused (`TestStatOfRemoteAncestorIsRefusedInCut`).

## A flag for the refusal

`mount --strict-stat` gives up property (2). It is off by default for the programs named above, and the old times stay a listed wrong answer. A link count of 1 and the present time, which would make caches ask again, were rejected: they are invented values.

Under the flag, a pin's attributes get no timeout, so each `stat` sends a request. Only a GETATTR whose kernel stack shows a permission check is answered. Without readable stacks every path would be refused too,
so the mount does not start then. The wait for the thread to sleep is 1 s instead of 5 ms, because a miss now fails a path walk. In a cut, each walk costs one request and one read of `/proc` per remote ancestor; that was not measured.

**Test.** `TestStrictStatRefusesOnlyTheRemoteAncestorInACut`.
