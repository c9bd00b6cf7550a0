# Bug 148: the cluster file repeated a removal that a restore had undone

**Found by** the independent tester of the operator's tools (a model). After such a restore, `site remove paris` also removed the running london. Nodes that were added with that file ignored london, or a restored peer.

**Cause.** `site remove` sent all removed sites of the file, and checked only the others. A node obeys the removals of its file.

**Fix.** `site remove` sends only the named sites and those that a site reports as removed. Each addition and removal first reverts the file's removals that the cluster lacks, and says so.
It confirms that with an empty change of the site map, because a status can lag behind the previous command.

Rejected: letting nodes ignore the removals of their file. A site that was added later knows them only from there.

**Cost.** That of [bug 147](147-removal-hits-other-member.md).

**Tests** (Linux 7.3.0-fc-v892): `TestOnlyRemovalsThatTheCommittedMapLacksAreReverted`, `TestRemovalThatOnlyTheClusterFileHasIsNotSent`, `operator/site_remove_repeats_undone_removal`, also with `--node`,
and `operator/readded_node_ignores_restored_peer`. Without the fix, the scripts fail, except that `--node` passed in my one run and failed in both of the tester's.
