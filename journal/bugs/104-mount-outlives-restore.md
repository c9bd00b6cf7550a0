# Bug 104: a mount that outlives a restore

Found by the independent tester of operations (a model). After a restore and one more restart, writes through old descriptors replaced unrelated files.

## Cause

The mount compared each node's start generation with the last one, and a restored node could count past it.

## Fix

A serving node sends the last 64 runs of the site's history, and only a state that was committed since the site started. The mount uses a node if that
continues the history that it knows, or ends in a run that it knows. The leader of the site map group sends each tick. The verdict is
per node and not final, so the mount works again when the current disks return.

## Cost

One message a second to each mount, and one commit a second in a cluster of one site. After the restart of a whole site, running mounts need a quorum of the
site map group once. A mount that misses 64 leaderships of that group must be mounted again. The restore of a copy of a running site
is not detected by a mount that saw nothing beyond the copy's second.

## Test

`TestMountRefusesARestoredSiteUntilItsCurrentDisksReturn`.
