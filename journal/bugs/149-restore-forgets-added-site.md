# Bug 149: a restored cluster forgets a site that was added after the backup

**Found by** the independent tester of the operator's tools (a model). The added site is `healthy`, and its mounts get `EHOSTUNREACH`. Only the link rows of `status` show the fault.

**Cause.** Neither the restored site maps nor the nodes' old cluster files have that site.
A `site add` that has failed at one site leaves the same state there.

**Fix.** A site knows the sites for which its nodes report a link. `status` shows a site as `unknown to` each serving site that does not, with the remedy.
`site accept-disks`, which the added site needs anyway, then announces it to those.
My first version also told the accepted site of the sites that it lacked. The independent tester of these fixes (a model) showed that such a site then returned on its abandoned disks, and suspended
the restored one (`operator/acceptance_announces_abandoned_site`). Unannounced, it serves its abandoned files to its own mounts until it is emptied, as in [bug 106](106-old-disks.md).

Rejected: letting a node add any site whose certificate it accepts. It would lack the addresses, and `site add` needs an administrator.

**Cost.** `site accept-disks` asks all sites once the accepted one serves, so it returns up to 6 s later in a cut.

**Tests** (Linux 7.3.0-fc-v892): `TestSiteThatAnotherLacksIsReportedAndAnnounced`, and `operator/restore_forgets_added_site`, which fails without the fix.

The manual's earlier remedy, to give all nodes the latest cluster file, failed for an independent tester of the operator's tools (a model): that file marks nodes that were replaced since the backup as removed, and they exit.
The manual now uses the backup's file, which `operator/restore_has_no_usable_cluster_file` follows.
