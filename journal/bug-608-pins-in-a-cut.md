# Bug 608: path pins gave old times, and a change of an ancestor took a path

**Found by** earlier checks of path pins, and reproduced by the independent tester of known issues (a model). Two of its five cases are fixed.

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
For a rename, [path-pins.md](path-pins.md) shows that no fix exists. For `chmod` and `chown`, the holder could allow a search that both versions allow. That was not tried. It would
have to refuse `stat`, with the effects above, and needs a mount that runs as root.

`test/bugs/known/pinned_directory_has_stale_attributes.py` and `cut_in_ancestor_change_takes_path.py` therefore still fail.
