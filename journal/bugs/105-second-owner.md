# Bug 105: a site that takes itself for the only one

Found by the independent testers of leads and of operations (models). A wiped founder with its first cluster file served an empty tree. A first site
served from disks from before `site add`. A removed site with revoked certificates kept accepting saves.

## Cause

A node without peers founded a site, and a site without other sites admitted itself. The removed site took the refused handshake for a cut.

## Fix

The witness file of bug 106 keeps a machine that has served from founding again, and a cluster of one site does not admit copies. A revoked node of a removed
site may complete the handshake; every service then gives it only the news of its removal.

I rejected suspending a site when an unknown site dials it, which an interrupted `site add` would cause, and when a peer refuses its certificate, which the
revocation of one node would cause.

That left a founder on a new machine, whose cluster file listed only itself: it served an empty tree until its peers reached it, and lost what was saved to it.
I had rejected a command for every first start, because it changes each documented installation. That was wrong: such a node reads exactly what a new site reads,
so only the operator can tell them apart. Now empty disks found a site only after `site accept-disks`, which the nodes keep in memory alone.

| Rejected act | Why |
|---|---|
| A flag of `roamfs node` | It stays in the unit file. |
| A token file from `init` | It is installed again with the certificate, on the replacement machine. |
| `site add` alone | The first sites need another act anyway, and the other sites would need a record of the permission. |

An acceptance also restarts the 10 s for which a site waits for reachable sites. They had counted from the node's start, so accepted disks served before anybody could object.

## Cost

One more command per new site. It takes 10 s while another site runs and is not founded yet.

## Tests

`TestNewMachinesFoundNoSiteWithoutAcceptance`, `TestWipedFounderWithItsFirstClusterFileRejoins`, `TestRemovedSiteWithRevokedCertificatesStopsServing`, and `TestRandomStartsOnWrongDisks` in `node`.
`leads/wiped_founder_serves_empty_tree --new-machine` shows it on real processes.
