# Bug 138: commands took a site removal from a node that missed a restore

**Found by** a fixer (a model), in the search for the kind of [bug 136](136-abandoned-node-suspends-site.md). `status` omitted a live site.
From reading: `site remove` of another site would have removed that one too, without the check that it is unreachable.

**Cause.** The admin client merges the map of each response, and any node answered with its stored map.

**Fix.** A node reports removed sites only while it serves. It passes on a step of a recovery only once its peers have confirmed its disk.

**Cost.** With a cluster file from before a removal, commands list the removed site as unreachable while no other site serves.

**A second case.** A majority of abandoned disks reports the removal while it serves, and so does a paused node from its resumption until it loses its leader. They cannot know better ([bug 106](106-old-disks.md)).
`status` now keeps a row for a site that answers although another reports its removal. `operator/abandoned_majority_reports_site_removal` fails without that, and `TestStatusNamesARunningSiteThatAnotherHasRemoved` covers it.
I expected `site remove` of a fourth site to spread the removal to a restored one. In a run on Linux 7.3.0 it was refused, because the restored site was suspended as outdated.

**Tests.** `TestNodeThatMissedARestoreReportsNoSiteRemoval` and the check of `status` in `operator/abandoned_node_suspends_restored_site` fail without the fix and pass with it, on Linux 7.3.0. The rule for recovery steps has no test of its own.
