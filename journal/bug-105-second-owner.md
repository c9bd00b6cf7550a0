# Bug 105: a site that takes itself for the only one

Found by the independent testers of leads and of operations (models). A wiped founder with its first cluster file served an empty tree. A first site
served from disks from before `site add`. A removed site with revoked certificates kept accepting saves.

## Cause

A node without peers founded a site, and a site without other sites admitted itself. The removed site took the refused handshake for a cut.

## Fix

The witness file of bug 106 keeps a machine that has served from founding again, and a cluster of one site does not admit copies. A revoked node of a removed
site may complete the handshake; every service then gives it only the news of its removal.

I rejected suspending a site when an unknown site dials it, which an interrupted `site add` would cause, and when a peer refuses its certificate, which the
revocation of one node would cause. I also rejected a command for every first start, because it would break each documented installation.

## What remains

A new machine with an empty disk and a cluster file that lists only itself founds a site. The other nodes do not yield to it, since it has no record of them, and running mounts
refuse it. It is rebuilt as soon as they serve and reach it. Until then, in a cluster of one site, a new mount can use it, and loses what it saves there.

## Tests

`TestWipedFounderWithItsFirstClusterFileRejoins`, `TestRemovedSiteWithRevokedCertificatesStopsServing`, and `TestRandomStartsOnWrongDisks` in `node`.
