# Bug 972: truncations of two files with one name were ordered by clocks

**Found by** an independent tester (a model). With one site 40 s behind, `trash restore` took the older entry in 14 of 24 rounds.

**Cause.** A truncation outside its directory's shard has no directory version.

**Fix.** A file with one link records the version at which it got that name. A name has one file at a time, so that orders the entries of different files. It is only a lower bound,
so the mount raises it to the version of any earlier truncation of the same file.

**What remains.** A file with several links, one that was exchanged into another directory, and one from before format 5 have no such version.

**Cost.** 3 to 5 bytes in each file's inode, in a cluster with a trash.

**Test.** `TestTruncationsAtOtherSitesFollowTheVersionsOfTheirNames`, and `finds/admin/truncation_order_follows_clocks`.
