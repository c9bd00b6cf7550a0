# Bug 944: snapshots stayed in their tree after a cut

**Found by** an independent tester (a model). Trees of equal names shared the snapshot directory.

**Cause.** Two policies published one name in their trees, and only one could move it.

**Fix.** A displaced snapshot's name ends in the ID of its tree.

**Cost.** Up to 17 more bytes in that name.

**Test.** `TestDisplacedSnapshotsOfEquallyNamedTreesHaveDifferentNames`.
