# Bug 742: `git gc` in a cut deletes pushed commits (open)

**Found by** the independent tester of the clients (a model). Automatic placement had moved a directory of refs to the other site.

**Cause.** Git takes a directory of refs that it cannot list for an empty one, and prunes their objects if those are over two weeks old.
Git 2.39.5 does the same on a local disk if that directory has mode 0. With `gc.pruneExpire` set to `never`, it kept them there.

**No fix was built.** The listing must be refused within 5 s. A check like that of [411](bug-411-sqlite-refused-journal.md) would have to connect the refusal in one process with removals by another,
and failing all removals after a refusal would stop a site's work on its own files. Keeping a repository at one site would change placement.

**Test** (Linux 7.3.0-fc-v892): `guards/git_gc_in_cut_deletes_pushed_commit`, an expected failure.
