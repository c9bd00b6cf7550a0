# Bug 518: a node panics after `site remove`

**Found by** the independent tester of operations (a model).

| How it showed | Cause | Test |
|---|---|---|
| A node that paused for 2 s before the repair panicked when it resumed. | After a pause no site counts as unreachable, and `isCutOff` and `getSpace` then used the peer of a removed one. | `TestRemovedSiteIsCutOffAfterAPause` |
| A node panicked when it answered a read that had waited while its site was removed. | The sender's peer is checked only on arrival. | `TestOwnerSurvivesTheRemovalOfAWaitingReader` |

**Fix.** A site without a peer is always unreachable, and gets no prefetch. I read the other calls of `getPeer`: each checks for nil, or passes it to `startMoves`, which does.
