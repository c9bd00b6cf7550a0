# Bug 519: `--copy-at --wait` never returns if one node is full

**Found by** the independent tester of operations (a model).

**How it showed.** One of the copy's three nodes had room for half of the tree. The command repeated its progress line, without a cause.

**Cause.** The other two completed the copy, so nothing failed. The wait for the third, from [bug 511](511-copy-space-and-replicas.md), only counted missing replicas.

**Fix.** That count fails with `ENOSPC`, and names the node, if a node lacks more bytes than it has available. Only a node with less space than the missing extents is asked a second time.

**Test.** `TestWaitForACopyFailsIfOneNodeLacksSpace`.
