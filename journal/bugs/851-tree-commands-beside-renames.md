# Bug 851: `chmod -R` and `chown -R` skipped renamed entries, and exited with 0

**Found by** an independent tester (a model): 7 of 100 files stayed readable.

**Cause.** An entry that had lost its listed name counted as done, which is right only for a removal. Like coreutils, the walk also missed an entry that moved into a directory that it had listed.

**Fix.** A change follows a rename within the directory. After the walk, one round of `Inspect` compares each directory's `relink_version` and subdirectory count with those of its listing.
If one differs, the walk repeats for the entries that it has not changed, under the rule of `move`, and fails with `EBUSY` after 8 passes. `rm -r` gives `ENOENT` if its top was renamed away.

**Options.** Reporting `ENOENT` for each renamed entry, as coreutils does, leaves the second case silent. Always walking twice needs a round trip for each level.

**Cost.** One round trip, one `Inspect` for each 512 directories of a shard, and 8 bytes of memory for each entry. `bench regression tree-commands` on shared cores: `chmod -R` takes 367 ms instead of 292 ms, and `rm -r` is unchanged.

**Test.** `TestTreeCommandsReportTheTruthBesideRenames`.
