# Bug 530: `move` is silent about a sealed tree with bytes at another site

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `move / --to tokyo --wait` reported no exception, although only london stored the bytes of a sealed tree that tokyo owned. The planned `site remove london` then lost them.

**Cause.** The fix of bug 620 compared only the tree's owner with the destination. A sealed tree's extents stay at the sites that had them.

**Fix.** `move` and `hold` count a tree unless the destination owns it and has a complete copy or all its shares. The root's inode has both facts, so this costs no request.
`move` does not make the copy itself: that needs other permissions, and pins the tree's path for good.

**Test.** `TestMoveCountsOwnSealedTreeWithExtentsAtAnotherSite` and `operator/move_hides_sealed_bytes_at_other_site` (Linux 7.3.0-fc-v892).
